# K179: A client refused a read with no keys

Status: fixed.

## Found by

The outside check of the fixes to the clients, as a lead.

## How it showed

`reader.hpp` says of both `Reader` and `Client` that a read with no keys tells whether the node serves. A client refused it as `invalid` in C++, C and Java, and raised `Error` in Python.

## Cause

No command could ask that, and a made-up key may be one that the user is not allowed to read.

## Fix

`READRANGEAFTER seq` needs no range, outside `MULTI`, and the libraries send that.

## Test

`Commands.AReadOfNoRangesTellsTheNumber`, `Client.AReadWithNoKeysTellsTheNumber` and `test_every_clause_and_a_guard_that_uses_its_number_up`, which fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
