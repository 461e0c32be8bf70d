# K1484: very many promotions take a first book to `NEEDSBOOK`

Status: fixed.

## Found by

A model that read 0.8.0.

## How it showed

It was staged with the promotion's own arithmetic, and not on a cluster. The numbers pass 2^49 after 512 promotions, or after 8 of copies that were each seven weeks behind. From then on a bare number gets `NEEDSBOOK`, although nothing was restored.

## Cause

Each promotion skips at least 2^40 numbers, and restored books begin at 2^49.

## Fix

Only the manual was wrong, and it now states this. The refusal is right: a drill that was restored from this cluster uses those numbers too, and the cluster cannot know whether there is one. No answer is wrong, and a number that comes with its book works at any height, as the libraries pass it.

## Test

`Promotion.SoManyTakeTheFirstBookToNumbersThatNeedTheirBook` checks the manual's two figures.

## Cost

None.

## Tries and wrong guesses

Taking any bare number in a book that was never restored was dropped, since it would take a drill's numbers too.
