# K2122: A pattern was taken for a comment, a keyword or two words

Status: fixed.

## Found by

A model that reviewed 0.9.0, and then staged it.

## How it showed

`layout declare --file` skipped the line `#tag:? INT` that `layout show` had printed. `LAYOUT drop INT` dropped the pattern `INT`, and `declare("limit desk", "INT")` declared the key `limit`. All succeeded.

## Cause

In each grammar, a pattern stood where something else could.

## Fix

`LAYOUTAFTER` always has a verb before the pattern, and the libraries send the pattern as one word. A bare drop is refused. In a file, the word after a leading `LAYOUT` is always the pattern, and `layout show` prints that where it is needed.

## Test

`test_no_pattern_is_taken_for_other_words` in `test_layout_copies.py` fails without the fix.

## Cost

None. A file still refuses a pattern with an invisible character, and says so.

## Tries and wrong guesses

Refusing awkward patterns in new declarations was built first, and taken out: an export of 0.9.0 that has one could not have been imported.
