# K198: a segment's first two syncs count as one (open)

## Found by

An earlier outside check, as a lead.

## How it showed

With syncs of 1.2 and 1.7 s, the first primary after a start of all five stepped down as overdue, though `timers.sync_overdue` is 2 s. The nodes served 6 and 9 s after they had started, in the second epoch.

## Cause

The first batch of a segment is followed by a sync of the promise, and the log's thread reports no progress between the two.

## Fix

None yet. `DiskProgress` should count the batch's sync, so that `Log::is_overdue` starts its wait again.

## Test

`test_two_syncs_that_are_each_in_time_make_no_disk_overdue` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None was built.
