# K886: a null path killed the JVM, and an endless timeout threw

Status: fixed.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

`new Reader(null)` ended in SIGSEGV, and `waitRemote` threw `ArithmeticException` for an endless `Duration`. An endless `patience` made every read of a Python or C++ client fail, and an endless `silence` every long `wait_remote`.

## Cause

The C calls checked few of their pointers, and those times were converted with no limit.

## Fix

Every C call fails with an error for a missing object, array, text or place for a result. Java's conversion saturates, and a `patience` above a node's limit of 60 s counts as that. A wait is asked for in slices of at most 60 s.

## Test

The three tests in `test_clients_slips.py` fail without the fix.

## Cost

None.

## Tries and wrong guesses

None.
