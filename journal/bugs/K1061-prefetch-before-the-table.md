# K1061: a prefetch for a missing key overflowed its offset

Status: fixed.

## Found by

The fuzzer of sessions, under the sanitizer for undefined behaviour, after the fix of K296.

## How it showed

It reported an overflow in `View::at`. No release had this bug.

## Cause

The prefetch took 8 from an entry's offset, which for a missing key is 0. Nothing was read there.

## Fix

It steps back from the address, as the other prefetches do.

## Test

The fuzzer `session`, which `scripts/fuzz` runs.

## Cost

None.

## Tries and wrong guesses

None.
