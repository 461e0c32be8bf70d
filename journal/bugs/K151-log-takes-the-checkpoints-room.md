# K151: on small disks the log took the checkpoint's room

## Found by

The second outside check of the fixes to storage.

## How it showed

On five disks of 128 MiB with 45 MB of values, plain overwrites filled them all, and the cluster stopped until it had larger disks. No data was lost.

## Cause

The fix of K27 hurried a checkpoint, and held room for it, only while more than its estimated size was free. The log used that margin up at each checkpoint's end.

## Fix

None yet.

## Test

`test_on_small_disks_the_log_leaves_room_for_a_checkpoint`.

## Cost

None.

## Tries and wrong guesses

One try always hurried the checkpoint, held the log while one could start, and kept two segments' room free. It took 1.2 GB on the disks of the report.
But the two lab tests that fill a disk from outside then failed, and it was not taken in.
