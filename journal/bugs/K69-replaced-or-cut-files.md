# K69: a file that was replaced or cut short went unnoticed

Status: fixed.

## Found by

The outside checks of 0.5.1, on storage and on operations.

## How it showed

Writes were confirmed into folders that could not start, after a checkpoint or a full segment was replaced, or a file was cut while it was written.

## Cause

The watch knew the checkpoint by its size, and a segment by an inode number that is given out again at once. A voter's own writes restored the size of a cut file.

## Fix

`wal::Directory` takes each file's identity from its descriptor, with its time of birth, and for a file at rest its time of writing. The log looks at the size after
each sync, and before a write that reaches the end. A checkpoint keeps a block reserved beyond each write, and is given up if its size is wrong.
`TailWatch` rereads the block that was the log's last a look ago, which an earlier copy of the segment in use lacks.

## Test

The tests of `WatchTest` for a replaced checkpoint, an overwritten segment, a cut segment and a cut checkpoint.

## Cost

One `statx` for each sync.
A voter that is writing reads two blocks every 100 ms.

## Tries and wrong guesses

At first a changed time counted as a loss, so `touch` cost the retained log. Such a file's label and end are now compared with what the voter wrote, and the
folder is reread (`AChangeOfTimesAloneCostsNothing`).
