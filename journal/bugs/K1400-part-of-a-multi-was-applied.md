# K1400: a part of a MULTI was applied alone

Status: fixed.

## Found by

A model that tested tickets, and had not written them. Release 0.8.0 has the same fault with `ONCE`.

## How it showed

ioredis with `multi({pipeline: false})` lost its connection just after the reply to `MULTI`. It sent the rest on a new one, where the `ADD` was applied and its guard then failed by itself. An exposure of 250 passed a limit of 100.

## Cause

A queued command looked the same as a whole write. Since [tickets](../tickets.md), only the command with the identity could be applied alone.

## Fix

That command says `WRITE INMULTI`, which gets `UNKNOWN` outside a transaction. `EXEC` refuses several writes whose identity lacks the word, so no program that works can leave it out. A transaction of one write needs no mark, and nor does a `ONCE` with no other clause, since neither seemed to have a part that could do harm. Both had, as [K1640](K1640-bare-once-leaves-a-receipt.md) shows.

## Test

`test_a_transaction_that_works_is_not_applied_in_part_after_a_lost_connection`.

## Cost

A program that gives `ONCE` and other clauses in one command of a longer transaction must add the word.

## Tries and wrong guesses

The first answer was a sentence in the manual, which is no fix. Demanding a command of its own for the identity would also end it, but would add an element to every reply of `EXEC`.
