# K198: a segment's first two syncs counted as one

Status: fixed.

## Found by

An earlier outside check, as a lead.

## How it showed

With syncs of 1.2 and 1.7 s, the first primary after a start of all five stepped down as overdue, though `timers.sync_overdue` is 2 s. The nodes served 6 and 9 s after they had started, in the second epoch.

## Cause

The first batch of a segment is followed by a sync of the promise, and the log's thread reported no progress between the two.

## Fix

`DiskProgress` counts each synced batch or command before the promise's sync that may follow it, and `Log::is_overdue` starts its wait again at each. That also covers a truncation, which begins a segment too.

## Test

`test_two_syncs_that_are_each_in_time_make_no_disk_overdue`, which was an expected failure until the fix.

The model cannot express this, since it has no time. Any voter there may stand at any moment, so it already covers a primary that steps down too early, which costs only time.

## Cost

None.

## Tries and wrong guesses

None.
