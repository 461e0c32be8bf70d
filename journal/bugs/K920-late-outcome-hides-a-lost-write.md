# K920: a client reported a lost write as applied, and read on without a refusal

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

A client submitted a write, which the live site acknowledged and never copied. After the promotion the client read at the new site, and only then took the outcome. No read was refused as `discarded`.

## Cause

Reads checked a written number only while it was the client's highest, and the read at the new site had raised that.

## Fix

An answer that still lies in the old site's socket is not accepted (K862), so that write is sent again. For an answer that was already taken in, a read also carries the client's last write until one has checked it.

## Test

`test_an_outcome_that_is_taken_after_a_promotion_hides_no_loss` for Python, and `Sites.AReadThatSpansAPromotionDoesNotHideTheLossOfAnotherThreadsWrite`.

## Cost

One more check in one read, after such a race.

## Tries and wrong guesses

None.
