# K2431: A plain connection got a pattern that is not UTF-8 as a string

Status: fixed.

## Found by

A model that was fixing other bugs, by reading.

## How it showed

`LAYOUTS` sent such a declaration as it is stored, which a client that decodes strings damages or fails on.

## Cause

The command did not ask whether the connection is raw.

## Fix

A plain connection gets that declaration as an array of its bytes' values, as in the feed. An error would have let one pattern keep every plain client from listing or dropping layouts.

## Test

`test_a_pattern_that_is_not_text_is_listed_as_byte_values` in `test_named_reads.py`.

## Cost

A plain `LAYOUTS` checks the entry for UTF-8.
