# K376: A write of very many clauses takes a long turn

## Found by

Timing single writes of 1,024 clauses in the sequencer. Each figure is the best of four, on a busy virtual machine, with an undo log that had no spare memory.

## How it showed

| Clauses | Time to decide |
|---|---|
| `ADD`, each to its own value of 4 KiB | 0.06 to 0.09 ms |
| `REMOVE`, or a short `PUT`, of values of 4 KiB | 1.4 to 4.3 ms |
| The same, of values of 256 KiB | 0.6 to 1.0 ms |
| `DEFAULT`, all of one key that exists | 1.2 to 2.3 ms |

The default staleness bound is 1 ms. Refused reads were not measured in a cluster.

## Cause

A value of up to 4 KiB is verified whole and copied to the undo log when it is replaced, so a request of 32 KB copies 4 MiB.
A clause finds its key's last change by walking back over the batch's steps that may change that key, so steps that change nothing cost their number squared.

## Fix

None yet. The undo log could borrow smaller values from their holes, and a step could remember the last change that it found.

## Test

`Sequencer.ARemovalOfManySmallValuesCopiesNoMoreThanTheLargestWrite` is marked as failing. The walk has no test.
