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
`FitAgainAfterALoadThoughTheirWritesPackedThem` stages what remains, and is expected to fail.

## Cost

After a load that filled its nodes whole, the first new key of each leaf splits it. A tree of over 1 MiB is still not packed perfectly, so keys written in an order chosen to fill every leaf could need more room in a load.

## Tries and wrong guesses

Always filling nodes whole was rejected, since the first writes after every load would then double the room in use.

[A patch](../../experiments/repack-large-groups.patch) puts off the changes to large trees once seven eighths of the room is used, and builds them again at the end of the load. It passes the marked test. But that is one turn, which took 1.0 s of processor time for a group of 9.4 million keys.
The changes that are put off need a bound, and reaching it means such a turn in the middle of a snapshot. That would outlast `transfer_idle`, so a node whose `find.memory` is merely too small might never finish loading, which is worse than this bug.
Left to try: build one subtree in each turn, without ever leaving a link to a freed block for the scrubber to find.
