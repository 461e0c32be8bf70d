# K831: a mirror took a discarded number as reached

Status: fixed.

## Found by

A model that tested 0.7.0's libraries, by reading the code and staging the case.

## How it showed

A limit was set from 1000 to 0 behind a cut link, and the other site was promoted. The writer's mirror, given that write's number, served 1000. A node said `DISCARDED`.

## Cause

A mirror compared the number only with its cursor.

## Fix

A mirror holds the table's spans of discarded numbers, and checks each number with the function that nodes and local readers use. It gets them with the new command `DISCARDS`, at each start,
and whenever one reply moves its cursor by 2^25 or more, as every discard does. Until it has them, it takes no number beyond the cursor before that move as reached.

## Test

`FeedsTest.AMirrorRefusesADiscardedNumberHoweverItCamePastIt`, and `test_history_chains.py` on real nodes.

## Cost

One more connection and request when a mirror starts, and after each power cut or promotion. A read with a number waits for that, and is refused as `behind` if it takes longer than the mirror's bound.

## Tries and wrong guesses

The spans could travel in `EXPORT`, in the feed and in the mirror's file. That changes three formats, and a file of 0.7.0 would still need a way to ask for them.
