# K119: A primary with a slow disk stayed during its first checkpoint

Status: fixed.

## Found by

The second outside check of 0.5.1, on the core.

## How it showed

A primary whose syncs took 500 ms kept the role for 10 to 21 s, until its checkpoint ended, while four standbys were fast.

## Cause

During a checkpoint, a standby counted as faster only by its syncs beside a checkpoint that its process had finished. After a start no voter has one, and their checkpoints fall due together.

## Fix

A beacon now also covers the checkpoint under way. A standby that has begun none is taken to sync in three beacons beside one. With the judge's margin that excuses syncs of 130 ms, where sound disks under full load [took up to 90](../handover-wait.md#load).

## Test

`Health.APrimaryWithASlowDiskGivesWayDuringItsFirstCheckpoint` in `testing/sim/health_test.cpp` fails without the fix. `AFirstCheckpointIsComparedWithThoseUnderWay` holds that disks which all slow down beside a checkpoint move nothing.

## Cost

A primary whose sound disk takes over 130 ms beside its first checkpoint gives way, unless two standbys have had one as slow.

## Tries and wrong guesses

None.
