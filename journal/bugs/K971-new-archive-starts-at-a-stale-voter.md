# K971: a new archive started in the old log of a voter that was cut off

Status: fixed.

## Found by

A tester, which is a model, with a lab test of the changes since 0.7.0.

## How it showed

One voter's log ended at write 1, and the others' began at 102. A new archive stored write 1, waited for `--gap-after`, and lost writes that were made meanwhile. 0.7.0 did not do this.

## Cause

Since the fix of K868, `oldest_logged` took the lowest start of any voter's log, whether or not that log reached the others.

## Fix

It begins with the log that ends last, and goes back only through logs that reach the start found so far.

## Test

`test_a_new_archive_passes_over_the_old_log_of_a_voter_that_is_cut_off`.

## Cost

The voters are asked one after another. If one begins a new log meanwhile, under load, the archive may start there, later than it could have.

## Tries and wrong guesses

None.
