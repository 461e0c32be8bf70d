# K77: restarts dropped the log that `retain_log` promises

Status: fixed.

## Found by

The outside check of 0.5.1, on storage.

## How it showed

After 20 restarts with no writes, a voter kept none of its 32 MiB of log.

## Cause

Each start and truncation begins a segment, and the one before counted as full, however little it held.

## Fix

The catalog counts the bytes that batches take. After a start, the keeper finds those by bisection in the background, and meanwhile counts only the records.
That alone would let restarts outgrow the folder's bound, so it also frees the unused end of such a segment.

## Test

`DiskTest.RestartsCostNeitherTheRetainedLogNorRoom`.

## Cost

A few megabytes are read for each segment after a start. A crash loop leaves one small file for each start, until later log pushes them out.

## Tries and wrong guesses

None.
