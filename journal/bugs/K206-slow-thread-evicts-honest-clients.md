# K206: A client thread that was short of CPU evicted honest clients

Status: fixed.

## Found by

The whole test suite, under the thread sanitizer on a busy machine.

## How it showed

`Overload.OfManyClausesClosesNoConnection` had 10 to 12 of its 400 writers closed, though they sent and read as fast as they could.

## Cause

After 2 s of full memory, a connection counted as a hoarder unless it waited for the node's answers or for memory. One that waited for its turn, or whose bytes the thread had not read yet, was taken for one that had stalled.

## Fix

Both now count as waiting for the node. Only bytes in the kernel count, since half a TLS record may lie in OpenSSL's buffer for ever.

## Test

That test, unchanged. Under the same sanitizer and load it failed in 6 of 18 runs without the fix, and in none of 10 with it.

## Cost

One system call for each connection that is considered for eviction.

## Tries and wrong guesses

The first guess was the pass that [K32](K32-client-memory-deadlocks.md) had just gained. With that taken out, the test still failed in 3 of 20 runs.
