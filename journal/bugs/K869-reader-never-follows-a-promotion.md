# K869: a client that only read never followed a promotion

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

After a promotion, readers that named three nodes of each site were refused as `no_lease` or `no_primary` for good.

## Cause

Only `warm` and `yielded` sent a read to the other site, so three nodes of the old one used up its tries.

## Fix

A read that has used its tries gets one more at the other site. That one and the last try go round the nodes from read to read, however rare reads are.

## Test

`test_a_promotion_beside_a_closed_site`, in both languages.

## Cost

With two sites, a read that is refused may take one more try first.

## Tries and wrong guesses

None.
