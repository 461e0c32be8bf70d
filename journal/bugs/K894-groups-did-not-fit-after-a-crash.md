# K894: groups that had fitted did not fit after a crash

Status: open.

## Found by

A tester (a model) of the table in 0.7.0.

## How it showed

1,000 groups of keys that ended in 128 hex digits took 85% of `find.memory`. After `kill -9` and a start, 98 of them got `no_room`.

## Cause

A load closed each node at four fifths of a block. For long items that meant two in a block where writes had put two or three.

## Fix

A load fills a node of few items whole, and takes a third long item if that saves blocks. It fills all nodes whole when the groups might otherwise pass seven eighths of `find.memory`.
A tree that is too large to build again shares a full leaf's items with a neighbour before it splits. Branches hold only as much of an item as divides two leaves, in loads and writes alike.

## Test

`NearlyFullGroups.FitAgainAfterALoad` writes 15 shapes of keys and groups until 97% is used, and loads them in another order. Eight of the first 13 failed without the fix.

## Cost

After a load that filled its nodes whole, the first new key of each leaf splits it. A tree of over 1 MiB is still not packed perfectly, so keys written in an order chosen to fill every leaf could need more room in a load.

## Tries and wrong guesses

Always filling nodes whole was rejected, since the first writes after every load would then double the room in use.
