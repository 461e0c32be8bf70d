# K113: a large write never got its outcome under overload

Status: fixed.

## Found by

The second outside check of 0.5.1, on the clients.

## How it showed

A write of 100 kB that took 4 s on a raw connection threw `Unavailable` from every call, though it had been applied.

## Cause

It waited in the primary's queue for longer than `silence`, and each copy started again at the back.

## Fix

The limit on silence doubles each time that the same primary exceeds it, up to 64 times. It falls back at a new epoch, or when the
long silences end.

## Test

`Client.GivesAPrimaryThatStaysSlowLongerEachTime` and `test_a_primary_that_stays_slow_gets_longer_each_time`.

## Cost

A call may outlast `timeout` by the grown limit. If a write needs more than about `timeout`, a call still throws `Unavailable`,
and a later one gets the outcome.

## Tries and wrong guesses

Never leaving a primary that a witness vouches for would wait for ever on one dead connection.
