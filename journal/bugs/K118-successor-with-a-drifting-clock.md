# K118: An ailing primary gave way to the standby whose clock drifted

Status: fixed.

## Found by

The second outside check of 0.5.1, on the core.

## How it showed

One standby's clock ran 5% slow, and it said so in its beacons. When the primary's disk turned slow, that standby became primary, and a sound replica refused as `clock` for 3.8 s.

## Cause

The judge ruled a standby out for its link, its syncs and its trial commits, but not for its clock.

## Fix

A standby that doubts the primary's clock is passed over, unless most standbys do. A primary that gives way for its own clock chooses one of those, since any other shares its drift.
A stop, or a `HANDOVER` that names no node, prefers a standby by the same rule.

## Test

`Verdicts.AStandbyWhoseClockDisagreesWithMostIsPassedOver` and `AnOutvotedClockGivesWayToNoStandbyThatAgreesWithIt` in `src/protocol/health/health_test.cpp`, and `Health.AStandbyWhoseClockDriftsIsNotChosen` and `AHandoverThatNamesNobody…` in the simulator. All fail without the fix.

## Cost

None.

## Tries and wrong guesses

None.
