# K74: `import` stored a second header, and the quotes of a cell after a tab

Status: fixed.

## Found by

The outside check of 0.5.1, on the data tools.

## How it showed

Two joined files with the headers `key,value` and `key,value_int64` stored the key `key`, and every limit as text. In a file aligned with tabs,
`"blocked"` kept its quotes.

## Cause

A row was compared only with the first header's titles. The splitter skipped spaces before a quote, but trimmed tabs too.

## Fix

A row with any key title and any value title is an error. An export escapes such a value, and one with no digest is older and keeps the narrow rule.
The splitter skips tabs too, unless they are the separator.

## Test

`Rows.TheHeaderOfAnyOtherFileIsNoRow` and `Rows.UntidyFilesReadLikeCleanOnes`.

## Cost

A few comparisons of lengths for each row.

## Tries and wrong guesses

The first fix missed a second header of the escaped columns behind a byte-order mark, which an outside check found.
