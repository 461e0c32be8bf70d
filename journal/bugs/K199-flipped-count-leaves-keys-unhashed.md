# K199: a flipped count of secrets left a batch's keys unhashed

Status: fixed.

## Found by

The simulator, once its flips could strike any byte of the header.

## How it showed

A guard failed with `missing`, on a key that existed. `ABSENT` would have passed.

## Cause

The header counts the secrets that a table has had, and a batch is hashed again if that count has changed. A new batch held 0 for "not hashed". The count is usually 1, 2 or 4, so one flip made it 0, and no batch was hashed any more. Nothing compared that word with a copy.

## Fix

A batch that is not hashed holds no number at all. Since the fix of K195 the word is also a random number, which no flip turns into an earlier one.

## Test

`Damage.NorDoesAZeroInPlaceOfTheHashersNumberLeaveABatchUnhashed` failed before the fix.

## Cost

None.

## Tries and wrong guesses

None.
