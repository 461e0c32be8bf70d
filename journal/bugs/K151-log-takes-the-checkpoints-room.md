# K151: on small disks the log took the checkpoint's room

Status: fixed.

## Found by

The second outside check of the fixes to storage.

## How it showed

On five disks of 128 MiB with 45 MB of values, plain overwrites filled them all, and the cluster stopped until it had larger disks. No data was lost.

## Cause

The fix of K27 held room for a checkpoint only while more than its estimated size was free. Just after a checkpoint, the one that it had replaced was not yet
freed, so the next one seemed not to fit, and the log took all that came free.

Holding the log is not enough, because a checkpoint counts only once the log reaches its end and that end is acknowledged. Both need room for more log.

## Fix

Room is what is free, or about to be freed, beside the next checkpoint. When it is short the log is trimmed, and a checkpoint starts at once and slows the log in proportion.
The log gets no segment from the checkpoint's room unless a checkpoint cannot help: the last one did not fit, the log has nothing new, a truncation must come first, or
the voter has neither a table nor an open epoch.

If the checkpoint is written and the log is still out of room, there are two ways on. If the log has reached its end, it goes in place without the acknowledgement, as a demanded one does.
Otherwise the voter pauses its log, as one with a slow disk does, and resumes from a checkpoint that needs no log. A primary steps down first.

A disk that cannot hold two checkpoints still stops its voter's confirmations until it has room. No voter can do better without giving up its only checkpoint before it has the next.
By the code, so may a slightly larger disk if its voter lags while the table grows, has a truncation pending, or needs a snapshot much larger than its old table. Those were not staged.

## Test

`test_on_small_disks_the_log_leaves_room_for_a_checkpoint` and `test_small_disks_carry_on_though_more_writes_are_in_flight_than_their_logs_have_room_for`. Both were seen to fail without the fix.
In the simulator, `CrampedDisk` and half of the `full_disk` faults give a log no room until a checkpoint is in place. All four `CrampedDisk` tests were seen to fail with the two ways on taken out.

## Cost

None on disks of the documented size. Five disks of 128 MiB with 45 MB of values took 1 GiB in 15 s from a client with 20 MB in flight. The primary changed twice, and the longest wait was 2.3 s. That was before the room for the table's growth was added. With less room than is in flight, the primary changes at most checkpoints.

## Tries and wrong guesses

The first try hurried the checkpoint, held the log and kept two segments' room free. Two lab tests that fill a disk from outside then failed. Their faults had become too mild:
plain writes leave 2.6 MB of ext4 free, in which a small table now lives, and a start frees enough for a small snapshot by removing its spares.

The second try held the log for a voter that had lost its table. In 6 simulated runs of 6,000, the opening that would have brought it a snapshot waited for that log.
