# K228: a restored folder that was started late could reuse a later restore's numbers

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools, as a lead.

## How it showed

Two folders were restored, one after the other. The later one was started, used and given up, and then the earlier one was started. Its numbers began below the other's, so in time it would have given those to other writes.

## Cause

`restore` and `recover` take their numbers from the clock when they run, and the cluster may start long after.

## Fix

The first election after a restore or a recovery skips from the clock's number, if that is later.

## Test

`test_a_restore_that_is_started_after_a_later_one_shares_no_number_with_it` was seen to fail without the fix.
The model breaks `restore_shares_no_number` without its rule `late_restore_skips_from_clock`. There it is the old cluster that goes on giving out numbers after the restore.

## Cost

That start needs the right date too, on three of the voters ([K12](K12-restore-reuses-numbers.md)).

## Tries and wrong guesses

Skipping from the clock at every election by all five would let one wrong clock use up a running cluster's numbers, and would give each failed election a span of its own ([K131](K131-acknowledged-number-called-discarded.md)).
