# K1170: a claim that is sent again after an upgrade takes a released name

Status: fixed.

## Found by

A tester, which is a model, in its record of an upgrade under load.

## How it showed

Under 0.7.0, a client lost the answer to its claim, and its replacement claimed the name, wrote and released it. After the upgrade, the first client's copy was granted.

## Cause

The [marks](K887-fenced-with-no-rival.md) were taken as proof that the name had not been forgotten, but the forgets of 0.7.0 left none.

## Fix

The marks count only if `since` names its book. No earlier release takes that form, so any copy of such a claim was applied by a node that marks, and so was any forget after it. The libraries send the book.

## Test

`test_a_claim_that_is_sent_again_takes_no_name_that_was_released_before_the_upgrade` in `upgrade.py`, and `Forgets.AClaimThatAnEarlierReleaseCouldHaveAppliedTrustsNoMark`.

## Cost

A stock client that sends a bare `since` is fenced as in 0.7.0, if all voters restart while its claim is unanswered.

## Tries and wrong guesses

An entry that says where the marks begin would serve bare claims too, but needs a new item in the log. The last discarded number is no such floor, since every restart of all voters moves it.
