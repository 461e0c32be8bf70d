# K243: a truncation let the log take the checkpoint's room

Status: fixed.

## Found by

A lead from the outside check of 0.6.0, on storage.

## How it showed

On five disks of `2S + 27 MiB`, a standby with a slow disk was 45 MB behind when a fail-over cut one write from its log. It never confirmed again, and after a stop of all five no epoch opened. No data was lost.

## Cause

No checkpoint is published while a truncation waits, so the log was not held for one. But a truncation waits behind the whole backlog, which took the checkpoint's room.

## Fix

A truncation holds checkpoints up only if the disk has been given some of what it cuts, and then no backlog comes before it. Otherwise the log is held, or paused, as at any other time.
The simulator's disk follows the same rule, and both assert that no other truncation cuts anything. The model does not trim its logs, so it is unchanged.

## Test

`SmallDisk.KeepsACheckpointsRoomFromABacklogThatATruncationWaitsBehind`, which was seen to fail without the fix. The finder's script passes.

## Cost

None.

## Tries and wrong guesses

None.
