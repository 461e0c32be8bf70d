# K1471: a consumer gets an unknown error when its node loads a snapshot

Status: fixed.

## Found by

A model that tested 0.8.0.

## How it showed

`CHANGES` got `ERR the log was replaced by a snapshot`, where a consumer expects its writes or `GONE`.

## Cause

A snapshot breaks every cursor of the log. The feed expected that of a cursor which it had kept, but not of one that it had only just made, and the error was of no kind that it knew.

## Fix

That error is now a `Trimmed`, so the feed says `GONE` or reads the retained log. A search by time, which caught neither a trim nor a removed segment, is now made again.

## Test

`ReplacedLog.IsTrimmedForAReaderThatWasInIt` checks the error's kind. The race itself lasts microseconds, and no test stages it.

## Cost

None.
