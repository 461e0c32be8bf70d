# K2100: with several sequencer threads, a batch used another batch's look-ups

Status: fixed.

## Found by

Three models that tested 0.9.0, each by itself. One checked a record of clients' requests while layouts changed.

## How it showed

On a primary with two or more `sequencer_cores`, accounts got other accounts' sums, guards approved past their limits, and the node sometimes crashed. It took a change of any layout, or a write that its layout refused. The wrong sums were logged and acknowledged, and every replica agreed with them.

## Cause

`Sequencer::evaluate` first chose whose findings to use, the shards' or its own, and then read the layouts. That read waits for the batch before and seals it, and sealing gathers the table when recent batches are small. The batch then took the shards' findings, which after a gather are those of an earlier batch.

## Fix

The layouts are read before the choice. `Crew::findings` now requires a table that is shared out, and one finding for each slot.

No replica can find such a mistake, since it applies the logged sums. So the primary checks it. The first thread adds up a digest of the findings that it decides by, and each shard adds up the same from the table, just before its changes. If the sums differ, the batch is dropped before anything is logged, and the primary steps down as it does for damage. The digest covers each slot's size, and its word or the number of its last write. It leaves out the bytes that `EQUALS` compares, and those of a value that is lengthened.

## Test

| Test | On the old code |
|---|---|
| `Interleavings.GiveWhatOneThreadGives`, 200 seeds of a crew against one thread, with real thresholds | 10 seeds fail, two of them by a crash. |
| `Findings.OfAnotherSumStopIt` and `OfAnotherLimitStopIt` | All six cases fail. |
| `Simulator.FixedSeedsPassWhileTheLayoutsChange`, which is `tidecast sim --layouts` | Of its 50 seeds, one breaks invariant 2 and one crashes. |

With a planted bug that forwards no word from the batch before, the check stopped 193 of the 200 seeds, and none gave a wrong outcome or log. The simulator has only twelve keys, so its crews have a threshold of 4 slots and not 24.

## Cost

A primary with one sequencer thread does not make the check. These are nanoseconds for a `trading` write in `deciding_benchmark`, in batches of 24 on a million keys. The builds with and without the check ran in turn, four times each, on a virtual EPYC.

| Threads | Without: median (range) | With |
|---|---|---|
| 1 | 415 (401 to 480) | 420 (393 to 507) |
| 2 | 324 (283 to 494) | 402 (287 to 467) |
| 3 | 265 (228 to 334) | 290 (260 to 321) |
| 4 | 274 (217 to 292) | 271 (256 to 284) |
| 6 | 247 (236 to 267) | 255 (245 to 272) |

Each median lies within the other's range. With two and three threads, where the shards are the limit, the check may well cost a tenth or more.

## Tries and wrong guesses

A tester's first form of the check looked each key up again, on one thread too. The shards already have each entry's place, and one thread reads the table itself, so neither is needed.
