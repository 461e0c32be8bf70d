# K178: An import loaded nothing after a restore to the last one's write

Status: fixed.

## Found by

The outside check of 0.6.0, on storage and tools.

## How it showed

An import printed `up to write 4`, and the operator later restored to that write. Importing the file again then printed `Resumed after row 2`, exited with 0 and put no row. Any other file was refused as not matching an unfinished import.

## Cause

The fix of [K65](K65-import-rerun-undoes-writes.md) takes a run that still holds its name for one that never reported. The name is released by the write after the printed one, which the restore dropped.

## Fix

A `done` marker names its cluster. A restore makes a new cluster, in which that marker counts as reported. So does a marker of 0.5.1, as it did in that release.

## Test

`test_an_import_loads_its_rows_after_a_restore_to_the_write_that_the_last_one_printed` fails without the fix.

## Cost

An import that was killed after its last write and before its report is loaded again in full, if a restore comes before its rerun.

## Tries and wrong guesses

Printing the number of the release would have needed the report in two parts, one on each side of it, which `--json` cannot give. It would also have missed a backup that ends between the two writes.
