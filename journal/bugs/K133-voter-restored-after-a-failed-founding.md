# K133: a voter that was restored after a failed founding blocked the cluster

Status: fixed.

## Found by

The outside check of the fixes to the protocol.

## How it showed

Five voters were restored from one backup. One was faulty, so some elections opened nothing. It was replaced, and restored from the same backup. No node served until it was emptied. Release 0.5.1 does the same.

## Cause

The later restore has the highest epoch, so that voter grants nobody's request. The others refused it in turn: `is_related` accepts another restore of the same state only while a voter's own log ends with its restore, and theirs had opening records after it.
After 48 such elections, the restore had also left the history that a vote request carries.

## Fix

Both sides compare a `log::lineage`, which ends at a restore that nothing but opening records follow. It is taken from all the epochs that a node knows, so their number does not matter.
A cluster that has opened an epoch has a capacity record after its opening, so its voters still refuse another restore.

## Test

`Founding.EndsThoughAVoterIsRestoredAgainAfterManyElectionsThatOpenedNothing` and `Lineage.RestoresOfOneStateStayRelatedThroughAnElectionThatOpensNothing` fail without the fix.

## Cost

None. The model does not cover a founding by restored folders.

## Tries and wrong guesses

None.
