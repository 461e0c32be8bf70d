# K92: last_outcome() never returned beside other writers

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader.

## How it showed

It had not returned after 30 s, while other threads made 383,102 writes.

## Cause

It waited for a moment with no unanswered write, and nothing held new ones back. `forget()` waited in the same way.

## Fix

A new write waits for those of these calls that have already begun, so the window drains, and neither side can starve the other.

## Test

`Client.LearnsTheLastOutcomeWhileOtherThreadsKeepWriting`.

## Cost

Other threads' writes pause for the call. Each write compares two counters.

## Tries and wrong guesses

None.
