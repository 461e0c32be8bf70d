# K321: another input finished a stopped import

Status: fixed.

## Found by

An outside check of the fixes of [K299](K299-half-done-import-approves.md) and [K300](K300-pipe-that-ends-early-is-done.md).

## How it showed

A pipe with `--rows 5` ended after one row. A file of the rows that had come, as `tee` would save, then resumed the import and marked it `done`, so the other four keys passed for absent.

An import that was killed before its first batch left `loading rows=0`, and any other file finished that with no `--restart`. After a `--restart`, such a marker also stood for an earlier half-loaded book.

## Cause

The marker said what had been loaded, but not what was still owed. And the first write had no rows, so every file began with them.

## Fix

The marker holds the number of rows that are expected. A resumed run that ends with fewer stays unfinished, unless `--rows` states the new number. The first write now carries the first batch.
The error that offers `--restart` says that keys which neither file has loaded will pass for absent.

## Test

`test_a_copy_of_the_rows_that_came_does_not_finish_an_import`, `test_an_import_that_stops_before_its_first_row_changes_nothing` and `test_a_small_import_is_never_unfinished`. All failed without the fix.

## Cost

A file from which a bad row was deleted needs `--rows` to resume. A marker of 0.6.0 expects no number. In return, an import that fits one batch is one write, and so refuses nothing on a serving cluster.

## Tries and wrong guesses

Requiring exactly the same number was dropped on paper, since a file that was still being copied must resume once it has grown.
