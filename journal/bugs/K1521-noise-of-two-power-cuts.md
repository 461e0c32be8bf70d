# K1521: the noise of two power cuts passed for damage

Status: fixed.

## Found by

A tester, which is a model, by reading how a start decides to go on in its newest segment.

## How it showed

A power cut left noise in one block of a write, and the rest unwritten. After the start, a second cut did the same to the neighbouring block. The voter then refused to start, with "was not torn", although both cuts were within the fault model. It happened to the log and to the promise. No write was lost.

## Cause

A start went on in a segment if no sector of its rest named the segment's tag, and noise names none. The promise's next save always goes to the slot that was torn. So the second write went to the very place of the first noise.

## Fix

A start goes on in a segment only if every sector of its rest is unwritten, and otherwise calls its tail torn. It zeroes a noisy block in the promise's next slot.

A second tester found the rest of its kind: the noise stayed in a segment that was later reused, where a second cut could add to it. So a segment from before a start is read once when it is reused, and its noisy blocks are zeroed.

## Test

`LastBatchTest.NoiseDoesNotOutliveTheReuseOfItsSegment`, `LastBatchTest.TheNoiseOfTwoPowerCutsIsNoDamage` and `VoteTest.TheNoiseOfTwoPowerCutsIsNoDamage`.

## Cost

A start sums the old sectors in the rest of a reused segment, and in reused spares, where it compared their tags. That was not timed.

## What is left

A later tester found that noise outlives the reuse of its segment, unless that tail was freed first, as one of over a sixteenth is. A second cut that leaves noise in the block just before it then passes for damage, and that voter refuses to start. No write is lost. A unit test staged this, and no running node did.
