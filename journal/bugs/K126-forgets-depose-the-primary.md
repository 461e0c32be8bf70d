# K126: a pipeline of FORGETs deposed each primary that tried it

Status: fixed.

## Found by

The outside check of the fixes to storage.

## How it showed

One pipeline forgot 1,000 names that had each made 8,192 requests. The primary stalled for 50 to 110 ms and was replaced, as was the next.

## Cause

Each `FORGET` removes up to 130 small entries, for a request of 20 bytes. Batches and turns were bounded by requests' bytes, and since [K33](K33-costly-writes-depose-the-primary.md) by large entries, but not by that.

## Fix

A batch holds at most 16 `FORGET` or `RELEASE` clauses, as one write does. The bytes that they free count towards the slice that ends the sequencer's turn.

## Test

`Commands.APipelineOfForgetsComesInSmallBatches` and `LargeValues.AndForgottenNamesEndASlice`.

## Cost

A client thread looks at the verb of each clause once more.

## Tries and wrong guesses

The fix of K33 took the limit of 16 in one write to be enough, and missed pipelines.
