# K994: two plain replicas without appliers refuse throughout an overload

Status: fixed.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

[Standbys with appliers can outrun them](../refusals-under-load.md). A later try on four cores could not make such an overload.

## Cause

Flow control passes over two replicas that are under half as fast as the rest, even if they are the only plain ones.

## Fix

Where there are only two plain replicas, the faster one's figure counts as that of many. The slower one is then heeded like any other, unless it is under half as fast.

One replica alone still never sets the pace. That is the brief's slow consumer, and it is promised. So while one of the two is paused, an overload passes the other over.

## Test

`TwoPlainReplicas.ServeThroughAnOverloadThoughTheStandbysAreMuchFaster` refused every read before the fix. `Flow.TwoPlainReplicasAreManyOnlyIfThereIsNoOther` holds the rule and its limits.

## Cost

Such a cluster's writers now get only what its faster plain replica can apply.

## Tries and wrong guesses

The first plan was never to pass over more than half of the plain replicas. By reading, it would have let one replica of one, or two of three, hold every writer to the floor, which the promises forbid.
Lowering `tolerated()` itself would also have let two slow standbys set the pace, and made two paused replicas a crowd.
