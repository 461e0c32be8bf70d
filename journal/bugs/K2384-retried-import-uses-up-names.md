# K2384: retries of an import on a full table used up the room for names

Status: fixed.

## Found by

A tester of the operator's tools, which was a model.

## How it showed

A job retried an import on a full table of 16 MiB. After 438 runs, `tidecast write` could not set a kill switch, since its name had no room.

## Cause

Each run has a name of its own, which the next run finds in the marker and releases. A run whose first write was refused is in no marker.

## Fix

Such a run releases its own name. One that is killed between its claim and its first write, or never learns that write's outcome, can still leave a name, which `ONCENAMES` shows.

## Test

`test_an_import_that_puts_nothing_leaves_no_name` fails without the fix.

## Cost

One more write for a run that is refused.

## Tries and wrong guesses

None.
