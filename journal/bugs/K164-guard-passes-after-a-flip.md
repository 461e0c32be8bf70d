# K164: A guard passed wrongly after a flipped bit

## Found by

The simulator, on 20,000 fresh seeds, of which six failed.

## How it showed

In seed 770000340, bits flip in the primary's table while its epoch opens. A later write is applied, where the model says that its `UNCHANGED` guard fails. It has not been staged on the real system.

## Cause

It is not traced. Since [K1](K1-damage-decides-a-write.md), a flip may strike an entry, a slot or the table's hasher, and one of those still escapes the verifying.

## Fix

It is open.

## Test

`test_simulator.py` runs the seed, and is expected to fail.

## Cost

None yet.

## Tries and wrong guesses

None yet.
