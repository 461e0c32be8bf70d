# K466: A restarted voter gave a misfit as if it had taken effect

Status: fixed.

## Found by

A marked test that came with the change feed. No release had it.

## How it showed

A voter answered `GONE` for cursors before a misfit only until it was restarted. `CHANGES` then gave patches that no table held.

## Cause

The log does not show which writes were left out, and the voter kept that knowledge only in memory.

## Fix

The folder notes the last write that may be a misfit, in the name of an empty file. A running voter writes it from another thread, and raises it once it has a table again, since it logs more of the same primary's writes meanwhile.
A replay of the folder that leaves a write out notes it too, which covers a crash before the first note, and a reload of the table.

## Test

`test_a_restarted_voter_gives_no_write_that_the_tables_have_left_out` asks all five voters after two stops, and after two kills.

## Cost

A primary that lost its table with writes unchecked now answers `GONE` for earlier cursors for good, even if none was a misfit. The other voters still give them.

One case was left: a voter that never tries to apply the misfit. [K497](K497-misfit-behind-a-snapshot.md) closed it, and replaced this fix and its cost.

## Tries and wrong guesses

Learning of misfits only from the replay is not enough, since a checkpoint or a kept table may lie after them.
To close the last case, the note would have to travel with snapshots.
