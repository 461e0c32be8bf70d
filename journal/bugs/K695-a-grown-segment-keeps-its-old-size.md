# K695: a grown segment was reused with its old size

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md), by reading.

## How it showed

Only in a unit test. A segment grew for a backlog and took no further batch, as when a log that is held back is then paused. It was later reused under a label with its old size.
The writer reported the file as replaced before it confirmed anything in it. That should make a voter write its folder again, which costs time and no data. Until then, the log's size was also counted too low.

## Cause

The catalog learnt a segment's size from each batch, and not from the growth that [K21](K21-two-slow-disks-block-election.md) added.

## Fix

The writer tells the catalog at the growth, and later batches no longer do.

## Test

`SegmentKeeper.ASegmentThatGrewAndTookNoMoreBatchesCanBeReused` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
