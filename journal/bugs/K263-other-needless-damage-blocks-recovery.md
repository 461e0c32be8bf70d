# K263: other needless damage still blocked a recovery or a restore

Status: fixed.

## Found by

The outside check of the fix of [K245](K245-old-segment-blocks-recovery.md).

## How it showed

A spare segment with a damaged label stopped `inspect`, `recover` and `restore --log`. So did a flipped bit in the last write before the checkpoint, for `restore --log`.

## Cause

K245's fix looked only at older segments, and only at whether they open. A restore reads the record that holds its backup's last write, for its time.

## Fix

The promise names the newest segment that holds anything confirmed. The tools pass over a later one that does not open, unless one after that has been written to.
If the record at the checkpoint's start cannot be read, the log is read from after it, as if it had been trimmed.

## Test

`RebuildTest.NoDamagedSpareBlocksASurvivor` and `RebuildTest.DamageToTheCheckpointsLastWriteInTheLogBlocksNoRestore` were seen to fail without the fix. The finder's scripts pass.

## Cost

None.

## Tries and wrong guesses

None.
