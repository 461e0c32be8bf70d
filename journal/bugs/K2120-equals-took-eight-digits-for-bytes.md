# K2120: `EQUALS` at an offset took eight digits for bytes

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

`IF 1 EQUALS account:7 0 10000000` skipped its change, although the integer was 10,000,000. Seven digits got `ERR`.

## Cause

The rule refused bytes that cover part of an `INT`, and eight digits cover all of one.

## Fix

It also refuses bytes that would give an `INT` a value beyond 2^53, as any eight digits do. The sequencer's check of a write that was built under older layouts calls the same function.

## Test

`test_wrong_writes_are_refused_whole_and_take_no_number` in `test_layouts.py` fails without the fix.

## Cost

An `EQUALS` at an offset looks at each field that it covers.
