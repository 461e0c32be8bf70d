# K140: a few bytes of many large values were refused as busy

Status: fixed.

## Found by

The outside check of the fixes to the client port.

## How it showed

With 256 values of 200 kB taking a few thousand patches a second, up to half of the reads of 8 bytes of each were refused on a current standby.

## Cause

The fix of [K2](K2-damaged-value-served.md) verified each value between one copy and the next. A try then took milliseconds, in which later keys changed.

## Fix

A copy from a large value is verified only once all the copies of the read are at one number, and by K2's subtotals.

## Test

`HotLargeValue.RangesOfManyAreServedAtTheFirstTry`.

## Cost

None.

## Tries and wrong guesses

None.
