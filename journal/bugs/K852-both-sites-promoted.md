# K852: both sites of a strict pair were promoted after a broken switch

Status: fixed.

## Found by

A tester of 0.7.0, which was a model, by reading the code and staging the case.

## How it showed

The link failed during a switch, so both sites were warm. The operator stopped one and promoted the other, as the guide says. The stopped site started again behind the cut, and `site promote` there asked for nothing. Both acknowledged writes.

## Cause

A warm site took its own log's word that the pair was strict and `paired`. That log never got the switch. The model and the simulator missed it, since they counted every second ending of one pairing as a false statement.

## Fix

A promotion needs a statement unless the live site has assured this very primary, within the last minute, that the pairing stands. A site that was stopped has a new primary.

## Test

`test_a_strict_copy_that_was_stopped_is_not_promoted_without_a_statement[broken-switch]`, the model's `test_a_broken_switch_also_needs_the_statement_of_an_unassured_copy`, and `site_test.cpp`. With the simulator's new operator, 11 of 50 seeds broke `one site serves` before the fix, and none of 120 after it.

## Cost

A strict pair's promotion needs `--other-site-is-stopped` in more cases. The two messages between sites grew, so both sites must run this release.

## Tries and wrong guesses

[The decision](../promotion-without-a-statement.md) has the options.
