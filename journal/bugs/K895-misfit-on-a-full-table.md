# K895: a misfit on a full table stops every voter

Status: open.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md).

## How it showed

Forged damage made the primary commit a misfit that also removed most values of a full table. The writes behind it used that room. No voter could replay its log until `memory` was raised.

## Cause

A misfit is left out whole, removals included, so the later writes do not fit.

## Fix

None yet. The fix left to try is to leave out each write that would take the table past the limit of the cluster's capacity. Every node must decide that alike, so the live appliers need that limit too, in place of the one that their own `memory` gives.

## Test

`Applier.GetsPastTheWritesThatUsedTheRoomOfAMisfit` is marked as expected to fail.

## Cost

None.

## Tries and wrong guesses

No fix was built. Leaving out whatever does not fit the node's own table was rejected on paper: nodes with different `memory` would then hold different states, and a lowered setting would drop acknowledged writes in silence.
