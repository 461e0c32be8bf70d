# K1051: Python's `contents()` did not raise its client's number

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

`contents()` gave a key, and the same client's next read, at a node that lagged within its bound, said that it was missing.

## Cause

Only the C library's half of the client was told of the number.

## Fix

`contents()` shows its number before it yields anything.

## Test

`test_pythons_contents_raise_its_clients_number` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
