# K376: A write of very many clauses takes a long turn

Status: open.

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

The undo log borrows values of over 512 bytes from their holes, once their write has freed 64 KiB of them. A draft leaves a repeated `DEFAULT` or `REMOVE` out of its key's chain, since it is sure to do nothing.

| 1,024 clauses, in ms beside builds | Before | After |
|---|---|---|
| `REMOVE` of values of 4 KiB | 2.49, 2.54, 3.38, 2.64 | 0.96, 0.78, 0.72, 0.78 |
| `DEFAULT` of one key | 2.38, 2.37, 2.42, 2.46 | 0.04, 0.06, 0.06, 0.06 |

It stays open, because the removals still verify 4 MiB, which a slower host will not do in 1 ms. Skipping that would let a removal hide damage.

## Test

`Sequencer.ARemovalOfManySmallValuesCopiesNoMoreThanTheLargestWrite` and `Sequencer.RepeatsOfAClauseThatDoesNothingLeaveNoLongWalk` failed before the fix. The first now counts allocated memory, since the undo log's own count includes what it borrows.
`LargeValues.AndARemovalOfAThousandSmallOnesTakeSeveralTurns` is expected to fail, since the 4 MiB are verified in one turn.
