# K233: a folder that was lost again just after its remake passed for the old one

Status: fixed.

## Found by

The simulator, on one fresh seed in 2,000.

## How it showed

An empty voter lost its files, made its folder again and confirmed a write. The new checkpoint was deleted at that moment. While the voter made the folder a third time, a start would have taken it for an empty one,
though it had confirmed. It counts as a bad disk either way, so no promise about data was broken.

## Cause

The thread that watches the folder learns up to 100 ms late that a remake is done, and otherwise asks the checkpoint on disk. With that gone, it took the remake for unfinished, and the next promise named the end of the first log.

## Fix

When files are given up, it asks them whether their checkpoint was ever in place. The simulator's disk does the same.

## Test

`WatchTest.AnEmptyFolderThatIsLostAgainJustAfterItsRemakeDoesNotPassForEmpty`, which was seen to fail without the fix.

## Cost

None.

## Tries and wrong guesses

None.
