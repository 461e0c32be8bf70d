# K143: a second header of the escaped columns was stored as a row

Status: fixed.

## Found by

The outside check of the fixes to the tools.

## How it showed

Two joined files with the escaped columns and a byte-order mark each stored a key of that mark and `key_escaped`.

## Cause

Such a file may be an old export, so a row was compared only with its exact titles, and the mark made the first cell differ.

## Fix

That comparison leaves out the mark. No export writes such a row, since each escapes the value `value_escaped`.

A file that states no manifest gets the whole rule of K74, whatever its columns.

## Test

`Rows.TheHeaderOfAnyOtherFileIsNoRow`. At first it passed with the mark left in the comparison, since the whole rule caught its case. It now also joins such a file to an export that states no digest, and was seen to fail without the fix.

## Cost

In a CSV export of 0.3.0 or earlier, a row that reads like a header is refused until its value gets a leading `'`.

## Tries and wrong guesses

None.
