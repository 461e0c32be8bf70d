# K287: a filter hid from `changes` that writes were lost

Status: fixed.

## Found by

An outside check of 0.6.0.

## How it showed

A program had seen a write, which a restore then lost. It resumed with `--from` and `--prefix` or `--key`. The command printed nothing and exited with 0, so the program went on believing in that write.
An `--until` among the skipped numbers did the same, with no filter.

## Cause

Only the `new_epoch` line tells of discarded numbers. It was treated as a write that changes no key, and has one number, which is the last of those that its record uses.

## Fix

No filter applies to that line, and it is printed if its record uses any number in the range.

## Test

`test_no_filter_hides_that_a_write_was_lost` fails without the fix.

## Cost

A program that filters must expect a line with no changes, and its `seq` may be above `--until`.

## Tries and wrong guesses

None.
