# K133: a voter that is restored after a failed founding blocks the cluster (open)

## Found by

The outside check of the fixes to the protocol.

## How it showed

Five voters were restored from one backup. One was faulty, so some elections opened nothing. It was replaced, and restored from the same backup. No node served until it was emptied. Release 0.5.1 does the same.

## Cause

The later restore has the highest epoch, so that voter grants nobody's request. The others refuse it in turn: `is_related` accepts another restore of the same state only while a voter's own log ends with its restore, and theirs have opening records after it.

## Fix

None yet. Emptying the voter that was restored last ends the outage, with nothing lost.

## Test

`Lineage.RestoresOfOneStateStayRelatedThroughAnElectionThatOpensNothing`, which is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
