# K240: Waiting reads held up large writes for their whole patience

Status: open.

## Found by

The outside check of 0.6.0, on the client port.

## How it showed

64 connections set `PATIENCE` to 20 s, and each sent a `READAFTER` of 200 kB for a number that did not come. Another client's write of 600 kB waited 19 s, even once those clients had gone.

## Cause

The fix of K232 spared every connection that waits for the node. Such a read keeps its request and its grant, and nothing else could free them.

## Fix

When the memory has been full for 2 s, and closing the stalled clients does not free half, the largest waiting reads are refused as if their patience had ended. Their connections stay open. The write now waits under 2 s.

A write then still waited 40 ms for each reader in the line ahead of it, which behind 300 took 12 and 15 s. Once hoarders have been found, a read that would wait with a grant is now refused at once. What remains is the 2 s before that, which is [K32](K32-client-memory-deadlocks.md).

## Test

`SmallBudget.WaitingReadsAreRefusedBeforeTheyHoldUpAWriteForLong` fails without the fix, and `WaitingReadsAreRefusedThoughSomeRequestsGetThrough` with the first one. `AReadWaitsWithAGrantOnlyUntilHoardersAreFound` covers the line.

## Cost

In such a spell, a read that holds some can be refused before its patience ends.

## Tries and wrong guesses

The first fix acted only when no request got through. The next outside check showed that reads with a patience under 2 s keep the line moving, so slowly that a write waited over 30 s. Refusing only those that hold a grant was built next, and barely shortened that wait.

Taking only the grant from a waiting read was not built. The requests themselves fill the memory, so a write would still wait behind every reader in the line.
