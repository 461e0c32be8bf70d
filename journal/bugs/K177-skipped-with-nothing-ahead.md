# K177: A good write was `skipped` because of other threads' refusals

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

Two sessions each had a write refused, and a third had two good ones behind them. The connection was lost between its two `OUTOFORDER` replies, and its first write came back `skipped`. It was not applied.

## Cause

The second write was `unknown`, which halts its thread. That marked all of the thread's writes as being behind it, also the first, which was waiting for a new number. When another gap refused that one again, it got no third try.

## Fix

Only later writes are marked. Python has one thread's writes pending at a time, and never numbers one again.

## Test

`WindowTest.AWriteThatAwaitsANewNumberIsNotBehindALaterOneThatHalts`, which fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
