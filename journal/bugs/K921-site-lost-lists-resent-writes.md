# K921: `site lost` listed writes that their clients had sent again

Status: fixed.

## Found by

A tester, which was a model, in its record of requests through promotions.

## How it showed

The old site logged a write and lost power before it answered. The library sent it again to the promoted site, which applied it. `site lost` listed it like any lost write, so an operator who followed the guide booked it twice.

## Cause

The command printed the old log after the last write kept, and never looked at the promoted site.

## Fix

It reads the promoted site's log, from its nodes or its archive, and marks each `ONCE` write that is there with the same name, number and clauses. The mark also says whether the name has changed hands. Without that log, every `ONCE` write is marked `unchecked`.

## Test

`test_a_write_that_was_sent_again_is_not_listed_as_simply_lost`.

## Cost

The command reads the promoted site's whole log since the promotion.

## Tries and wrong guesses

`RECEIPT` cannot settle it, since a client that resumes uses the same numbers again. Resent writes are marked and not left out, because a client without a claim may use a number again for another write with the same clauses.
The operator names the promoted site, since the addresses in `site.partner` need not be reachable from the operator's machine.
