# K121: a forget() that found no primary fenced its own client

Status: fixed.

## Found by

The second outside check of 0.5.1, on the clients.

## How it showed

After `forget()` threw `Unavailable`, every write got `FENCED 0`.

## Cause

The `RELEASE` had been applied, and the client went on under its old claim.

## Fix

A claim or a release that a call leaves unanswered is finished before the next write is numbered.

## Test

`Claimant.AForgetThatFoundNoPrimary…` and `test_a_forget_that_found_no_primary_is_finished_before_the_next_write`.

## Cost

None.

## Tries and wrong guesses

None.
