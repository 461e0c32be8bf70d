# K6: damage inside a live folder was never noticed

Status: fixed.

## Found by

The project's own documents.

## How it showed

With one byte overwritten in three checkpoints, all three voters passed a rolling restart. After a power cut the cluster stayed down.

## Cause

Only a start that loads the checkpoint read it.

## Fix

A write by somebody else changes the file's time, which the watch now compares. `Proofreader` rereads the promise, the checkpoint and the log
at once then, and after a start with a kept table, and otherwise from time to time. Damage makes the voter write its folder again.

## Test

`WatchTest.RotThatChangesNoTimeIsFoundAndMended`.

## Cost

A voter reads 32 MB/s for a tenth of the time. Rot in a folder of 12 GB is found within about an hour.

## Tries and wrong guesses

At first it checked the first batch of every segment, and so called one damaged whose only batch a power cut had torn. An outside check of the fix found that.
It now stops at the segment's part of the log (`ASegmentWhoseFirstBatchWasTornIsNotDamaged`).
