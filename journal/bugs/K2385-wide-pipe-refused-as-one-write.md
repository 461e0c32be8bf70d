# K2385: a sound pipe with wide records was refused as too large

Status: fixed.

## Found by

A tester of the operator's tools, which was a model.

## How it showed

A pipe of 100 rows with records of 16 KB got `ERR write too large`, though the same input loaded from a file.

## Cause

The fix of [K2125](K2125-small-import-applied-in-parts.md) gathered a pipe's rows in one write until the input proved too large to be atomic, and then sent that write. No release had this bug.

## Fix

The first rows wait outside the write until the input has ended or proved larger. Only then are they made into one write or into batches.

## Test

`test_a_pipe_of_wide_records_is_one_write_only_if_it_is_small` fails without the fix.

## Cost

Up to 127 rows are copied once more.

## Tries and wrong guesses

None.
