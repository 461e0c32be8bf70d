# K127: a torn first batch made a voter give up its folder

Status: fixed.

## Found by

The outside check of the fixes to storage. It came with the fix of K6, and was in no release.

## How it showed

Ten seconds after a start from a power cut, each voter called a segment damaged, and dropped its retained log.

## Cause

The rereading checked a segment's first batch before it asked whether that batch belongs to the log.

## Fix

It stops at the end of the segment's part of the log.

## Test

`WatchTest.ASegmentWhoseFirstBatchWasTornIsNotDamaged`.

## Cost

None.

## Tries and wrong guesses

None.
