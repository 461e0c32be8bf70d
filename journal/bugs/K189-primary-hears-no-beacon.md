# K189: A primary that received no beacon could not give way

Status: fixed.

## Found by

The outside check of 0.6.0, on the core.

## How it showed

The primary's link lost frames over 1,280 bytes in both directions. One write of 3 kB never committed, nor did any after it, and the primary kept its role beside four sound standbys.

## Cause

Beacons are padded to 1,400 bytes, and are all that a primary knows of how its standbys would do. Small heartbeats and confirmations still passed, so it did not step down and nobody stood. Such a primary was blind to its own slow disk too.

## Fix

A standby whose primary has echoed none of its last 16 beacons also sends it an unpadded copy of each. A copy is not echoed, and says nothing of the link. The finder's script then got a write through after 1.3 s.

## Test

`Health.APrimaryWhoseLinkCarriesOnlyHeartbeatsEitherWayGivesWay` and `Health.APrimaryThatReceivesNoBeaconGivesWayForItsSlowDisk` fail without the fix.

## Cost

One small frame from each standby every 10 ms, only while the primary echoes none.

## Tries and wrong guesses

The finder also suggested stepping down when no beacon comes. That was not built: if every link were narrow, each primary would step down in turn.
