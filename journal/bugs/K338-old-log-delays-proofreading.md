# K338: a long retained log delayed the finding of damage that a start would refuse

Status: fixed.

## Found by

A review of the [retained log's new size](../retained-log.md), before any release had it.

## How it showed

By arithmetic: a round over 64 GiB, with its rest, takes six hours. For a small table, 0.6.0 took about ten minutes. Damage to a checkpoint would go unseen for that long.

## Cause

Each round read every segment whole, though a start reads only the label and first header of those before the checkpoint.

## Fix

Each round reads all that a start does, and the rest of 16 older segments, in turn.

## Test

`WatchTest.OldSegmentsAreProofreadInTurnsAndHoldUpNothingThatAStartNeeds` fails without the fix.

## Cost

The records of each of 1,024 old segments are read only once in 64 rounds. A reader of the log still checks all that it is given.

## Tries and wrong guesses

None.
