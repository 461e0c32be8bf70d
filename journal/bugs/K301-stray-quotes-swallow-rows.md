# K301: two stray quotes swallowed the rows between them

Status: fixed.

## Found by

A staged file from a program that never quotes.

## How it showed

In 10,000 tab-separated rows, one value was `"Big Lot`, and one 5,000 rows later was `Steel pipe 20"`. `import` stored all between them as one value, loaded half of the keys, and reported success.

## Cause

Under RFC 4180 that is one valid cell.

## Fix

Each line of a record that spans several is split again with its quotes ignored. If one has the header's number of cells, a key and a value, the record is refused, and the lines are named.
A line does not count if its key has a doubled quote, or if it has padding that the file's rows may not have, so most prose, addresses and JSON still pass.

In a file, `--rows` settles the doubt, since a swallowed row leaves the count short before anything is stored. Exports write line ends in base64, so they never meet the rule.

## Test

`Rows.StrayQuotesSwallowNoRow`, `Rows.OrdinaryTextMaySpanLines` and `test_a_pipe_needs_its_number_of_rows_and_a_doubtful_file_stores_nothing`.

## Cost

A value that really holds lines like `a,b` needs `--rows`, and in a pipe base64 or JSON Lines. If every swallowed line is itself a bad row, only `--rows` finds it.

## Tries and wrong guesses

The first rule refused a two-line address in a padded file of three columns, in 2 of 126 generated variants, because its last line and the row's remaining cell looked like a row.
A record's far end now counts only if its key's line has enough cells without it.

Two simpler rules were dropped on paper. Refusing every cell that spans lines turns away ordinary spreadsheets. A limit on a cell's lines misses quotes on neighbouring rows.
