# K858: Java took UTF-16 text for a number

Status: fixed.

## Found by

A model that tested the libraries of 0.7.0.

## How it showed

`Reading.int64` gave 13,511,005,043,687,473 for `1000` in UTF-16, which `READINT` refused.

## Cause

Its quick path passed every number within ±2^56. The node's rule had since come to cover UTF-16, and passes only ±2^53.

## Fix

Java has the same bound, and asks the C library about the rest.

## Test

`test_every_library_agrees_with_the_server_on_what_is_text` gives one list of over 8,000 values to the node, Python, C and Java. C calls the C++ library's function.

## Cost

None.

## Tries and wrong guesses

None.
