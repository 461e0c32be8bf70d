# K82: a CSV export left full-width formula signs bare

Status: fixed.

## Found by

The outside check of 0.5.1, on leads in the clients and tools.

## How it showed

Cells that start with a full-width `=`, `+`, `-` or `@`, or with an invisible character and then a sign, had no `'`. No spreadsheet was run.

## Cause

Only the first byte of a cell was compared, with the ASCII signs and the space.

## Fix

`starts_like_formula` knows the full-width and small signs, and every unseen character. It serves both the start of a cell and the text after a `;`.

## Test

`Rows.NorIsOneWithAWideSignOrAnUnseenStart`.

## Cost

A longer test for each exported cell.

## Tries and wrong guesses

None.
