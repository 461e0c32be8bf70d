# K1141: a voter's node thread waited for locks of the disk's threads

Status: fixed.

## Found by

A model that [traced the node threads](../tracing-stalls.md) for K992 and K996.

## How it showed

Running node threads slept on a mutex 43 times in 72 s, and 4 times in 20 s of another run, once for 4.8 ms. A primary that is silent for 4 ms is deposed, and any node refuses reads after 1 ms.

## Cause

Each report and each `INFO` read the disk's statistics and trouble on the node's thread, under the locks of the log's catalog and of the custodian. The log's, the segments' and the checkpoint's threads take those too, on shared cores, and one may lose its core within them.

## Fix

The catalog shows those two numbers in atomics, and the custodian a flag. The node's thread uses its own pointer to the disk's parts.

## Test

`test_a_voter_does_not_wait_for_the_thread_that_keeps_its_segments` steps that thread through its work. It fails without the fix.

## Cost

The log's thread makes one summary for each batch.

## Tries and wrong guesses

The first guess was the queue of the node's log lines. None of the 43 sleeps came within 18 ms after a line.
