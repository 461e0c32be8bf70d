# K994: two plain replicas without appliers refuse throughout an overload

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

[Standbys with appliers can outrun them](../refusals-under-load.md). A later try on four cores could not make such an overload.

## Cause

Flow control passes over two replicas that are under half as fast as the rest, even if they are the only plain ones.

## Fix

Left to try: never pass over more than half of the plain replicas.

## Test

`TwoPlainReplicas.ServeThroughAnOverloadThoughTheStandbysAreMuchFaster` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
