# K252: The guide understated how long `restore` and `recover` can wait

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

A cluster was restored, started 270 s later, and stopped. `recover` then waited 256 s, where the guide said some seconds.

## Cause

Since K228, a restored cluster's first election moves its numbers up to the clock. The next restore still allows for all the numbers that it could have used since its own restore, up to 2^32, and waits for the clock to pass those.

## Fix

The guide and the changelog state the wait. It arises only from files whose numbers are within about four minutes of the clock.

Since 0.7.0 neither command waits: see [Numbers after a restore](../numbers-after-a-restore.md).

## Test

None, since the product did not change.

## Cost

None.

## Tries and wrong guesses

Counting from the time that the last number stands for would shorten the wait, and was not built. If the old primary's clock was a minute ahead, it would skip only seconds' worth of numbers for a minute of writes, and could give one number to two writes.
