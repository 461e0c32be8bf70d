# K139: READINT of many large values stalled other connections

## Found by

The outside check of the fixes to the client port.

## How it showed

Beside a `READINT` of 256 values of 250 kB, another connection's `PING` took 7.5 ms.

## Cause

Since [K2](K2-damaged-value-served.md) a read verifies whole values. `READRANGE` did that on a thread of its own, but `READINT` had no such path.

## Fix

A `READINT` that has over 1 MiB to verify is a large read too.

## Test

`Commands.IntegersOfManyLargeValuesAreReadOnAThreadOfTheirOwn`.

## Cost

Such a read starts a thread.

## Tries and wrong guesses

None.
