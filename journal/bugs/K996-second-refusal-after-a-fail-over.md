# K996: nodes refuse again about 50 ms after a fail-over

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

On calm hosts, [single fail-overs](../figures-0.7.0.md#fail-overs) took 55, 72 and 85 ms until the last refusal, although no election was slow.

## Cause

[Traces](../tracing-stalls.md) found that a node thread could sleep for over 4 ms on a lock of the disk's threads, and that kernel workers can take its core for as long. Neither is proven to be the cause of the benchmarks' cases.

## Fix

That lock is gone ([K1141](K1141-node-waits-for-the-disk-s-threads.md)), and stray threads keep off the node's core ([K1142](K1142-threads-off-their-cores.md)). The simulator showed a second refusal of another cause, which is fixed ([K1610](K1610-late-pong-puts-off-the-next-ping.md)). Left to try: repeat the benchmarks on a quiet host, under `perf record --switch-events`.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

The old primary's exit was not seen to take a voter's core.
