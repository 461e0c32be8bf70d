# K992: a healthy primary is deposed

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

[Benchmarks](../figures-0.7.0.md) with 16 replicas had three needless elections on calm hosts, and dozens on noisy ones.

## Cause

[Traces](../tracing-stalls.md) found that a node thread could sleep for over 4 ms on a lock of the disk's threads, and that kernel workers can take its core for as long. Neither is proven to be the cause of the benchmarks' cases.

## Fix

That lock is gone ([K1141](K1141-node-waits-for-the-disk-s-threads.md)), and stray threads keep off the node's core ([K1142](K1142-threads-off-their-cores.md)). A standby now [waits 12 ms](../voters-word.md#the-wait-before-an-election) where it waited 4, so only longer stalls depose a primary. Left to try: repeat the benchmarks on a quiet host, under `perf record --switch-events`.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

The voters' own turns were not recorded, since `perf` shows more.
