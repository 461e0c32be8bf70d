# K139: READINT of many large values stalled other connections

Status: fixed.

## Found by

The outside check of the fixes to the client port.

## How it showed

Beside a `READINT` of 256 values of 250 kB, another connection's `PING` took 7.5 ms.

## Cause

The first fix of [K2](K2-damaged-value-served.md) verified whole values. `READRANGE` did that on a thread of its own, but `READINT` had no such path.

## Fix

With K2's subtotals, a range of a large value is no more work than a small value.

## Test

`Commands.IntegersOfManyLargeValuesAreReadInOneTurn`, and `LargestValue.ARangeIsVerifiedWithoutReadingTheRest`.

## Cost

None.

## Tries and wrong guesses

At first such a read got a thread of its own. The subtotals made that needless.
