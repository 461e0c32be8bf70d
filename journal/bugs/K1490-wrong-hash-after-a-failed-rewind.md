# K1490: a damaged primary keeps a wrong hash as proven

Status: fixed.

## Found by

The torture, with `--only damaged-tables fail-overs --seed 1499`, by the check `unique numbers`.

## How it showed

A primary was paused for 0.9 s, and a bit of its table was flipped. It stepped down, and later loaded its table from its own disk. Its `STATEHASH` then gave another hash for write 10803 than it had given before. No read or write was seen to be wrong.

## Cause

The pause made its commits look stuck, so it took its last writes back while it still led. That met the damage, and left the table's hash wrong. The end of its reign then recorded that hash as proven, and a node that does not lead shows its proven hash.
This rests on the order of the lines in its log, and on the test below. The torture's run cannot be replayed.

## Fix

The end of a reign proves the hash only of a table that is still whole.

## Test

`Directed.NorDoesAReignThatEndsBecauseWritesCannotBeTakenBack` rewinds a damaged table under a primary. Without the fix, the proven hash is not the oracle's.

## Cost

None on any busy path. Until it agrees with a primary again, such a node shows an older number.

## Tries and wrong guesses

The first test hung the standbys' disks to hold commits back, which left the primary with no unpublished write. Cutting its frames off does.
