# K401: after a stall, the proofreader rested nine times as long

Status: fixed.

## Found by

One failure of `RotTest`, in the case `HeaderOfAVoidedSegment`, at idle priority.

## How it showed

That run's output was not at hand, and about 375 more runs at idle priority passed. Stopping the process for 2.5 s made the same case run out of its 20 s, if the stop came 0.1 or 0.2 s after the start. Stops at 0.3 and 0.4 s did not.
So a voter that was paused for ten minutes during a round would have looked for no rot in the next hour and a half.

## Cause

The rest after a round was nine times that round's length by the clock, which counts time in which the thread did not run.

## Fix

The rest follows from the bytes that the round has read.

## Test

`WatchTest.AStallOfTheProofreaderDoesNotLengthenItsRest` failed before the fix. `RotTest` is unchanged.

## Cost

A slow disk no longer lengthens the rest, so it is read for more than a tenth of the time. The average stays under 3.3 MB/s.

## Tries and wrong guesses

The first guess was that the test's copy of the folder raced with the freeing of a segment's end. That keeps the file's size, so it cannot spoil the copy.
