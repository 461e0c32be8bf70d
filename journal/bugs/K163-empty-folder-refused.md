# K163: an empty folder was refused if its voter joined while it was made again

Status: fixed.

## Found by

Fresh seeds of the simulator: 913100478.

## How it showed

A voter that had started empty lost a file, and joined while it made its folder again. After a crash at that point, a start said "its log is missing".
The folder held no data, and the voter had confirmed nothing.

## Cause

The new promise says that the voter has joined, and a start ignores the new log until its checkpoint is in place.

## Fix

The promise records where the old files ended, even if they had only a checkpoint. If they held nothing, a start keeps the epoch and the vote, and takes the folder for an empty one that has not joined.
The simulator applies the same function, and its check for spoiled folders no longer leaves any out.

## Test

`WatchTest.AnEmptyFolderStillStartsIfItsVoterJoinsWhileItIsMadeAgain`, which showed the bug while it was open, and was changed with the fix. That form was seen to fail without the fix. `AFolderThatLostItsOnlyCheckpointDoesNotPassForAnEmptyOne` guards the other side, and was seen to fail when a start ignored where the old files ended.

## Cost

None.

## Tries and wrong guesses

Saving the promise as not joined until the remake ends was considered. A second save would then have to follow the checkpoint's rename, and the voter could confirm between the two.
