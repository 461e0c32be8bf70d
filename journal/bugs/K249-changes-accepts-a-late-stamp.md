# K249: `changes` took the stamp of a late record as proof of that time

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

On a deposed primary's folder, `changes --until-time` was refused with the stamp of the log's last record. Given that very stamp, it exited with 0, and lacked a write that the others had acknowledged before then.

## Cause

K227's rule ran only at a record that is stamped after the time. A log that ends at exactly that time has none.

## Fix

The rule also runs when the log ends, as it does in `restore`.

## Test

`test_the_stamp_of_a_write_that_was_never_committed_proves_no_time` fails without the fix.

## Cost

The stamp of the last write in a voter's folder is refused even if that write was committed, since the log does not show it. `--until` reaches it. `test_a_range_of_times_is_whole_or_refused` relied on that stamp, and now uses the one before.

## Tries and wrong guesses

The test first killed the standbys one by one, sent its write and stopped the primary without waiting. On a busy machine the log then lacked that write, and the tool rightly gave another refusal. The test now waits until the write is logged, checks that the folder ends with it, and stages it again if the primary stepped down first.
