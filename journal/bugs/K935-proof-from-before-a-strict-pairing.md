# K935: a proof from before a strict pairing kept its long bound

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K854](K854-long-staleness-outlasts-a-promotion.md).

## How it showed

One replica had a bound of 30 s, and served after a promotion that came soon after the pairing. With that bound at the warm site, the whole site refused reads after a switch.

## Cause

A node's deadline could only rise, so the shorter ones were ignored until they passed it. The pairing checked only the live primary's bound.

## Fix

A shorter bound also lowers the deadline, with the next proof. A strict pairing checks both primaries' timers.

## Test

`test_a_strict_pairing_shortens_the_proofs_from_before_it`.

## Cost

One more store for each proof.

## Tries and wrong guesses

K854's test raised the bound only after the pairing.
