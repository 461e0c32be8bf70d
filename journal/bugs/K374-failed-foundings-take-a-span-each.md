# K374: Each failed founding of a restored cluster took a span of its own

Status: fixed.

## Found by

A run of all unit tests, after the fix of K276. No release had it.

## How it showed

`Table.FailedFoundingsShareTheSpanOfTheirRestore` failed. Thousands of failed foundings would have used up the spans, as in [K131](K131-acknowledged-number-called-discarded.md).

## Cause

The table joins a span to the last one only if they overlap, since spans that merely touch occur in older logs, which must replay to their own hashes. A second founding began at the failed one's number, which only touched.

## Fix

A founding begins at the last number that the restore, or an opening after it, has discarded.

## Test

`Founding.AfterAFailedStartDiscardsEveryNumberThatAnotherClusterCanHaveUsed` now counts the spans, and failed without the fix. The table's test has the numbers that a founding now sends.

## Cost

None.

## Tries and wrong guesses

Joining spans that touch would have passed the table's test as it stood, but would change the hash of a log in which 0.6.0 founded a restored cluster.
