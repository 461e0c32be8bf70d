# K242: a torn first batch ruined the folder at the start after next

Status: fixed.

## Found by

The outside check of 0.6.0, on storage. It came with the freeing of segments' unused ends, and was in no release.

## How it showed

A power cut tore the first batch of a segment. The next start dropped that batch, and all served. The start after that refused the folder, as did `inspect` and `recover`:
the segment was "missing or blank, and the log goes on". With all five voters hit, the cluster did not start again.

## Cause

A segment belongs to the log if its first header is valid. The running voter freed all that lay beyond the last whole batch, which in that segment included the header.

## Fix

A first batch is never freed, and an assertion says so. It is kept whole, so that a later start measures the segment as this one did, and does not take the freed part for reserved.

Nothing else frees part of a segment. One that is reused loses its name before its label changes, and one that is removed loses its name before it is shortened.
Only unreleased builds can have spoiled a folder in this way, so a blank segment within the log still counts as damage.

## Test

`DiskTest.FreeingTheEndOfASegmentKeepsItsTornFirstBatch`, which was seen to fail without the fix. The finder's script passes.

## Cost

None.

## Tries and wrong guesses

The test of [K127](K127-torn-first-batch-called-damage.md) tore the same batch, but never started the voter a second time.
