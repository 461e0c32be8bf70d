# K2396: A feed ended as `other_book` while the old site was rebuilt

Status: fixed.

## Found by

A model that tested the client libraries, by reading. It was then staged in a unit test.

## How it showed

A feed missed a promotion, and the old site's addresses then served a new cluster. The one node that it tried at the promoted site was down, and the feed failed for good.

## Cause

A round asks only one node of the other site, unless some node lacks the next write. `Round::is_replaced` took that one silence for the whole site's.

## Fix

Once a node has served another book, the round asks every node.

## Test

`Feed.HearsAllOfTheOtherSiteBeforeItTakesItsBookForReplaced`.

## Cost

Such a round waits for each silent node.
