# K776: the example position keeper booked a fill under another key

Status: fixed.

## Found by

The [release checks of 0.7.0](../release-checks-0.7.0.md), which saved each kind of input file in other ways.

## How it showed

A file of fills began with a byte-order mark, as many Windows programs write it. `position_keeper.py` reported success, but the first fill was booked to an account whose name began with that mark. So the real account's position lacked it.
Under an ASCII locale, any letter outside ASCII ended the program with a traceback.

## Cause

The example opened the file in the locale's encoding.

## Fix

It reads UTF-8, with or without the mark, as `import` does.

## Test

`test_the_position_keeper_reads_utf8_with_a_byte_order_mark_in_any_locale` fails without the fix, and also if the file is read as plain UTF-8.

## Cost

A file in another encoding now stops the program, even if the locale names that encoding.

## Tries and wrong guesses

The example still stops at a blank line or a trailing space, and prints that line. It books nothing wrong there, so it was left as it is.
