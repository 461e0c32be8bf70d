# K194: a listing passed over a damaged key that was far from its home slot

Status: fixed.

## Found by

A reading of the table's code, for unverified bytes that reach a reader.

## How it showed

In a staged run of 147 neighbouring keys, one flipped bit in the last key made a listing leave it out, with no refusal.

## Cause

A listing refuses a slot whose key does not fit it only if the slot's distance says that it belongs to the keys being listed. A distance of 127 or more is not stored, and such a slot was always taken for another's.

## Fix

The listing works out such a slot's distance from its key, and refuses if the two do not fit.

## Test

`LongRun.AListingDoesNotPassOverADamagedKeyFarFromItsHome`, which fails without the fix.

## Cost

One more hash for each such slot.

## Tries and wrong guesses

None.
