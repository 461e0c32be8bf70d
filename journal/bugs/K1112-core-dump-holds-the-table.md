# K1112: a node's core dump held its table

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of K204.

## How it showed

A replica of 2 GiB dumped 3,003 MiB, against 438 MiB under 0.7.0. No release had this bug.

## Cause

The kernel dumps a memfd by default, and only readers' mappings were excluded.

## Fix

Every mapping of a table is excluded.

## Test

`TableFileTest.NoCoreDumpHoldsIt`.

## Cost

None.

## Tries and wrong guesses

None.
