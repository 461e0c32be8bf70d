# K2193: `EQUALS` refused a text of 64 bytes

Status: fixed.

## Found by

A model that reviewed 0.9.0, and then staged it.

## How it showed

A SHA-256 in hex, in a field of `TEXT 80`, got "compares at most 64 bytes".

## Cause

The zero that ends the text was counted against the limit.

## Fix

The limit counts the text alone, and the sequencer compares one byte more.

## Test

`test_equals_takes_the_longest_text_in_a_longer_field` in `test_layouts.py` fails without the fix.

## Cost

One branch for each `EQUALS`.
