# K5: writes were acknowledged onto deleted files, and a stop lost them

Status: fixed.

## Found by

The project's own journal.

## How it showed

After `rm -r` of three folders, writes were still acknowledged. SIGTERM then ended each node with 0, and no folder held them.

## Cause

The files were looked at every 100 ms, and a stop did not wait for the folder to be made again.

## Fix

A batch counts as synced only if its segment still has a name afterwards. A stop looks at the files, finishes making the folder, and otherwise exits with an error.

The loss of an older file is still found within 100 ms. A crash before the folder is whole is a bad disk, as it would be a moment after any acknowledgement.

## Test

`WatchTest.NothingIsSyncedIntoASegmentWithoutAName` and `test_a_stop_makes_a_removed_folder_again_or_fails`.

## Cost

Such a stop takes as long as a checkpoint.

## Tries and wrong guesses

None.
