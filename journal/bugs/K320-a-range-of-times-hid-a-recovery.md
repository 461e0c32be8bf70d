# K320: a range of times hid a recovery

Status: fixed.

## Found by

An outside check of the fixes to [numbers after a restore](../numbers-after-a-restore.md). No release had this bug.

## How it showed

A survivor that lacked write 67108894 was recovered. `changes --from-time`, from just before that write, succeeded and said that numbers from 67108895 were discarded, so the lost write seemed to be kept.
Without that option the recovery was shown, but dated before the write that it had lost.

## Cause

A restore's record had come to be stamped with the date of its input, which the voters check their own against. `changes` still took that for the time of the restore.

## Fix

`changes` gives such a record the time of the next one, with which it takes effect. If it reads no next one, `--from-time` does not hide the record.

## Test

`test_no_filter_hides_that_a_write_was_lost` now has ranges of times, and failed without the fix.

## Cost

None.

## Tries and wrong guesses

A second date in the record was weighed on paper. It changes the format, and one wrong clock on the restoring machine would hide the line again.
