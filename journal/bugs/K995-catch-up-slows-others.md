# K995: catching up slows the others

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

In an overload, one paused replica cost writers a third of their rate, or two thirds behind a full link. Three slowed writers with no overload. On shared cores, [the others' p99 rose](../returning-replica.md) by up to 88%.

## Cause

With room to spare, there were three causes:

- A replica that was working off its backlog held the pace to two thirds of its capacity, though it would have gained on any load under all of it.
- A crowd's repairs took nine tenths of the pace from writers, at any load.
- Those repairs began at their full rate. Behind narrow links they overflowed the queues of the healthy replicas, which then refused until the crowd was done.

With no room, a replica gains only if writers leave it some, which the fix of [K22](K22-behind-until-overload-ends.md) makes them do.

## Fix

The three causes are fixed. [The journal](../catch-up-beside-writers.md) has the design and the figures, and shows what must give where there is no room.

**It is open in part.** Writers still wait once their load is over nine tenths of what a returning replica applies, or over two thirds of a link that a crowd's repairs fill. Up to the full capacity, that is a choice of margin and no necessity.
[Spare cores and a larger receive ring](../spare-cores.md) raise what it applies, and spare a paused crowd its repairs. In an overload, three paused replicas then left writers 85 to 92% of their rate, in place of 62 to 71%. Nothing was changed for nodes that share cores.

## Test

The nine cases of `Returning` and `ThreePausedBehindNarrowLinks.SlowNobodyIfTheLinksHaveRoom` fail without the fix. `Crowd` in `control_test.cpp` holds the rules.
`NorIfTheLinksHaveLittleRoom` is expected to fail, and so is the check that writers keep their rate in `FullSize.APausedReplicaCatchesUpWhileAnOverloadLasts`.

## Cost

Replicas refuse reads for longer, since writers no longer make way: `pause × load / (capacity − load)`. At 80% of the nominal capacity, a crowd that was paused for 300 ms serves after 1.4 s, where it took 0.4 s.
A crowd's repairs take about 5 ms to reach their rate. A flow report has a new flag.

## Tries and wrong guesses

See [the journal](../catch-up-beside-writers.md#tries-and-wrong-guesses).
