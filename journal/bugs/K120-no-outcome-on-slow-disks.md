# K120: no outcome came on slow disks while others wrote

Status: fixed.

## Found by

The second outside check of 0.5.1, on the clients.

## How it showed

With syncs of 1.2 s and another writer, each library's one small write was applied, but every call threw `Unavailable`.

## Cause

A copy that only fetches a receipt is answered behind other connections' unsynced writes, which again took longer than `silence`.

## Fix

That of [K113](K113-large-write-never-answered.md): the limit on silence doubles.

## Test

`Client.GivesAPrimaryThatStaysSlowLongerEachTime` and `test_a_primary_that_stays_slow_gets_longer_each_time`.

## Cost

As there.

## Tries and wrong guesses

None.
