# K203: other threads read a table's deadline while it was written

Status: fixed.

## Found by

The outside check of 0.6.0, on the core, with the thread sanitizer. No release has it.

## How it showed

The sanitizer reported `INFO` against `Table::serve_until`. A donor's answer to a witness reads the same field.

## Cause

The table's private copy of its header was not atomic.

## Fix

Its deadline is.

## Test

`Deadline.MayBeReadByAnyThread` fails under the thread sanitizer without the fix.

## Cost

None: the store is relaxed.

## Tries and wrong guesses

None.
