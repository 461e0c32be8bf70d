# K93: the libraries crashed a process as it exited

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader. The outside check of 0.5.1, on leads in the clients,
commands and tools.

## How it showed

A C call that failed in an `atexit` handler freed memory twice. A reader whose node was down crashed while `main` returned.

## Cause

The last error was a `thread_local` string, and the map of open tables a static. Both were destroyed while calls could still come.

## Fix

The error is a plain array, and the map is never destroyed.

## Test

`test_c_calls_may_come_during_exit`.

## Cost

The C library's error text is cut at 1,023 bytes.

## Tries and wrong guesses

None.
