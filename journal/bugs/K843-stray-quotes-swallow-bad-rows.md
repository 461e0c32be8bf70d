# K843: stray quotes swallowed bad rows

Status: fixed.

## Found by

A model that tried the leads of 0.7.0's testers.

## How it showed

Six lines were imported as three rows, with exit status 0.

## Cause

The fix of [K301](K301-stray-quotes-swallow-rows.md) refused a cell that spans lines only if one of those looked like a good row.

## Fix

Every cell that spans lines needs `--rows`, and a file, whose count is checked before anything is stored. The guess at what looks like a row is deleted.

## Test

Two more cases in `Rows.StrayQuotesSwallowNoRow`.

## Cost

A spreadsheet with an address of two lines needs `--rows`, which the error says. Such a cell cannot come through a pipe.

## Tries and wrong guesses

Refusing only lines that hold the separator was dropped on paper: a row that has lost its value holds none.
