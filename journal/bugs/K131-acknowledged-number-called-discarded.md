# K131: an acknowledged number is called discarded (open)

## Found by

The outside check of the fixes to the protocol.

## How it showed

A cluster had had one power cut. After the next, one voter kept failing, and 1,060 elections by all five opened nothing. Once the cluster was back, the last write from before the cut was there, but `READAFTER` and `UNCHANGED` refused its number as discarded.

## Cause

Each opening by all five adds a span of discarded numbers, even if its epoch never opens. The table keeps 1,024 spans, and then joins the oldest two, with all the numbers between them. Here those were the newest that any client held. In 0.5.1, K45 stopped such a run first.

## Fix

None yet.

## Test

`Table.EpochsWithoutWritesDoNotDiscardTheWritesBeforeThem`, which is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
