# K1460: a retired folder takes its successor's seat for a moment

Status: fixed.

## Found by

A model, by restoring the check of the roster in `AReplacementThatNeverHeardAnyoneDoesNotDisplaceItsOwn`. That check had been dropped because it failed with some seeds.

## How it showed

An empty folder that no primary had ever answered started while its successor was away. With 4 of 40 seeds, the primary named it in the roster. It then learned that it was retired, and took no part. No write was at risk, but a successor that was only paused lost its seat and had to join again.

## Cause

Such a folder learns of its retirement from a beacon. A small table could catch up and confirm before the first one came.

## Fix

A newcomer that is a member confirms nothing until it has judged a beacon that knows its seat's newest tenure.

## Test

That test checks the roster again, with a right date and with dates a day ahead and behind. `ctest` also runs it with seed 17, which fails without the fix. The two other tests that had skipped the roster now check it too.

## Cost

An empty voter may wait one beacon longer for its seat, which is 10 ms by default.

## Tries and wrong guesses

The failure had been taken for a fault of the test.
