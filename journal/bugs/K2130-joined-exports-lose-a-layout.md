# K2130: an import of joined exports left out a layout

Status: fixed.

## Found by

A model that tested the operator's tools of 0.9.0.

## How it showed

The last of two joined exports had a layout and no row. The import succeeded, and that layout was not declared.

## Cause

Layouts were declared before each row, and so never after the last.

## Fix

They are also declared before the import is marked done.

## Test

`test_the_last_of_joined_exports_needs_no_row_to_bring_its_layout` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
