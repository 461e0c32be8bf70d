# K853: a dropped partner was promoted with no statement

Status: fixed.

## Found by

A tester of 0.7.0, which was a model, by reading the code and staging the case.

## How it showed

A strict pair's warm site was stopped, and the live site went on alone behind a cut link. The warm site started again and was promoted with no statement. Both served, and the live site then yielded with its later writes.

## Cause

That of [K852](K852-both-sites-promoted.md). A stranded copy had the same fault with the link up, since it can never copy the record of its drop.

## Fix

That of K852. Each question also carries the live site's site record, and a copy that has heard of its drop refuses every promotion.

A copy that runs on behind a cut link can still be promoted with no statement for a minute. That makes the statement of `site alone` false, and the copy cannot tell it from the live site's death.

## Test

`test_a_strict_copy_that_was_stopped_is_not_promoted_without_a_statement[dropped]`, `test_a_stranded_copy_is_not_paired_with_nor_promoted_once_it_is_dropped`, the model's `unassured_copy_needs_statement`, and the simulator.

## Cost

That of K852.

## Tries and wrong guesses

[The decision](../promotion-without-a-statement.md) says why the live site still yields after a false statement.
