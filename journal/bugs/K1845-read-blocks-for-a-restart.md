# K1845: A local read could block for over a second after its node's restart

Status: fixed.

## Found by

A model that timed each read of a pinned, real-time program whose memory was locked.

## How it showed

With `memory` at 1 GiB, one read took 0.7 to 1.4 s. Even an ordinary program's read could wait 0.1 s for a new node's answer, and 1 ms in every 2 ms for a paused one's, whatever its patience or its timeout to fall back.

## Cause

The refused read itself asked the node for its table, mapped it, started a thread and joined the last. After `mlockall(MCL_FUTURE)`, the kernel also faulted in each new mapping whole, and counted it against the limit on locked memory.

## Fix

The library's thread asks and maps, and a read only picks up the result. The table's mappings are never locked. See [the decision](../real-time-readers.md).

## Test

`GatewayTest.NoReadSleepsForANodeThatDoesNotAnswer` and `ALockedProgramNeitherFaultsInTheTableNorCountsIt`.

## Cost

While a node is down, each reading process looks at its file every 5 ms. A reader whose node is paused finds another node at the same path within a second, where it took 2 ms.

## Tries and wrong guesses

None.
