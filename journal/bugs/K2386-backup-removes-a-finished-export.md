# K2386: a backup removed a finished export whose name looked unfinished

Status: fixed.

## Found by

A tester of the operator's tools, which was a model.

## How it showed

An export was saved as `tidecast-partial-limits.csv`. The next backup into that folder removed it in silence.

## Cause

The fix of [K2203](K2203-signal-leaves-a-partial-file.md) took every name with that prefix for an abandoned file. No release had this bug.

## Fix

Only the prefix with exactly 16 hex digits counts, and such a name is refused as the output.

## Test

The test of abandoned files in `src/admin/bulk/rows_test.cpp` now has both cases.

## Cost

None.

## Tries and wrong guesses

None.
