# K163: an empty folder is refused if its voter joins while it is made again

## Found by

Fresh seeds of the simulator: 913100478.

## How it showed

A voter that had started empty lost a file, and joined while it made its folder again. After a crash at that point, a start says "its log is missing".
The folder held no data, and the voter had confirmed nothing.

## Cause

The new promise says that the voter has joined, and a start ignores the new log until its checkpoint is in place.

## Fix

None yet. Taking such a folder as it is would let a voter with no log pass for one that has joined. The simulator's check for spoiled folders leaves out
those that never held anything.

## Test

`WatchTest.AnEmptyFolderStillStartsIfItsVoterJoinsWhileItIsMadeAgain`, which is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
