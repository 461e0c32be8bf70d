# K106: write_all dropped a write when it raised Unavailable

Status: fixed.

## Found by

The second outside check of 0.5.1, on the clients.

## How it showed

Of 4,000 writes, one was taken from the iterator, was not pending and was never sent.

## Cause

`write_all` took a write, and `submit` then waited for room before it queued it.

## Fix

It makes room before it takes each write, so queueing cannot wait.

## Test

`test_write_all_keeps_every_write_that_it_took_before_the_primary_went_away`.

## Cost

`write_all` claims the name even if it is given no writes.

## Tries and wrong guesses

None.
