# K64: `changes` exited with 0 without acknowledged writes

Status: fixed.

## Found by

The outside checks of 0.5.1, on the clients' record and on the data tools.

## How it showed

Just after a fail-over, its output ended before the last acknowledged writes. It also passed a `--from-time` when no log held a record, and an
`--until-time` in the future.

## Cause

It took the end of any primary's `LOG` for the end of the log, but a new primary knows only the old one's last mark until its epoch opens. The start
of a range of times was checked only at a first record, and its end only with `--log`.

## Fix

`changes` first sends `LASTONCE` on the same connection, which only a primary that is open and not deposed answers. `LOG` then reads its end on the
node's thread, which answers clients before it publishes that mark. `INFO` has the node's wall clock as `unix_us`, and `--until-time` must lie before
the reading that preceded the `LASTONCE`. A `--from-time` with no record to check it against fails, unless nothing was ever written.

## Test

`test_a_write_that_only_the_dead_primary_knew_to_be_acknowledged_is_shown`, `test_a_time_is_refused_when_no_log_holds_a_record` and
`test_a_range_of_times_is_whole_or_refused`.

## Cost

One round trip to two standbys for each run.

## Tries and wrong guesses

The first fix still printed nothing, and exited with 0, for an `--until-time` before the `--backup`. An outside check found that, and it is now
refused.

Its message advised `--follow`, which never ended on an idle cluster, since no record passed the time. `changes` now asks the primary for its clock
once its own has passed that time.
