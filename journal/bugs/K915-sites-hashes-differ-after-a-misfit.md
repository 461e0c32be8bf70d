# K915: the two sites' hashes differed after a misfit

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md).

## How it showed

After the live site had left out a misfit, the sites gave different `STATEHASH`es at equal numbers.

## Cause

The table's hash covers its list of misfits, which the warm site never gets. Only the sites' own comparison took that part out.

## Fix

`Log::hashed()` takes it out, for `STATEHASH` and for that comparison alike. Frames and snapshots still carry the whole hash.

## Test

`test_the_sites_give_equal_hashes_after_a_misfit`.

## Cost

None.

## Tries and wrong guesses

None.
