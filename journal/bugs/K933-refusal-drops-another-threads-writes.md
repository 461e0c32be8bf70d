# K933: one thread's refused write made the client give up other threads' writes

Status: fixed.

## Found by

A model that tested the libraries.

## How it showed

After a handover, one session submitted a value that was too large, and another a small one. The second got `unknown`, and was never applied. Python has only one thread's writes pending, so it was not affected.

## Cause

A write behind a refused one got a new number only if no lost connection had carried it, since that copy might yet be applied.

## Fix

Such a write now waits like the others. The client renews its claim, which fences the lost copies, and `LASTONCE` then tells which of them were applied. Those are sent again under their old numbers, which gets their outcomes, and the rest take new ones. If the client is fenced meanwhile, the outcome is still `unknown`.

## Test

`test_a_rejected_write_costs_another_session_nothing` and the `LostConnection` tests in `window_test.cpp` fail without the fix. They replace a test that required the old outcome.

## Cost

None.

## Tries and wrong guesses

None.
