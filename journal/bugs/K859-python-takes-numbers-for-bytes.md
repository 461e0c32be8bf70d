# K859: Python took NumPy's numbers for bytes

Status: fixed.

## Found by

A model that tried the leads of 0.7.0's testers.

## How it showed

A limit that was put as `float64(1000)` approved 10^12, and a find of `int64(42)` was empty.

## Cause

Two functions took any object with a buffer for bytes.

## Fix

One function now converts every key, value, prefix and part. It takes only `str`, `bytes`, `bytearray` and `memoryview`.

## Test

`test_python_takes_no_number_for_bytes`.

## Cost

A program that passed an array must pass its `tobytes()`.

## Tries and wrong guesses

Refusing only buffers of no dimension was dropped on paper, since an array of one double would pass.
