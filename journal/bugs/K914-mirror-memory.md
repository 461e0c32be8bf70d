# K914: a mirror of 51 MB took 244 MB

Status: fixed.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

The values of 50,000 keys grew in steps from 40 to 1,000 bytes.

## Cause

The entries came from a pool for each size, and each pool kept its peak.

## Fix

Entries come from the heap, which joins freed neighbours and uses them for any size.

## Test

`ValueMap.KeepsNoMemoryForTheSizesThatItsValuesHaveOutgrown` fails without the fix.

## Cost

Entries no longer ask for huge pages, though slots still do. Random overwrites among 2 million values of 200 bytes took 97 to 124 ns each on a busy machine, against 80 to 85 before.

## Tries and wrong guesses

None.
