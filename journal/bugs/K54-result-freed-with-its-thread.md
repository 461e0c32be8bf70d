# K54: a result was freed once its thread had ended

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader.

## How it showed

A program read each account on a thread of its own and looked at the results afterwards. 26 of 32 values were another account's
limit.

## Cause

Results lie in memory that the client keeps for each thread, and a new thread's first call freed that of the ended ones.

## Fix

An ended thread's pending writes and commands are freed, and its last result stays in place until the client is closed.

## Test

`Client.AReadingOutlivesItsThread` and `test_c_results_outlive_their_threads`.

## Cost

Each ended thread that had a result keeps it until the client is closed, which is [K168](K168-an-ended-threads-result-is-kept.md).

## Tries and wrong guesses

A `Reading` that owns its bytes would not cover a view taken from it, nor C. Freeing the oldest results past some bound would only
make the wrong answer rarer, since the library cannot know when a caller has finished looking.
