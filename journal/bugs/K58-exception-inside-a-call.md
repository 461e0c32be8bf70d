# K58: an exception inside a Python call doubled a write or shifted outcomes

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader.

## How it showed

A `submit()` that raised had queued its write. An interrupted `next()` dropped an outcome, so later writes got their successors'.
A bad argument used up a number. `write_all` ended early on another thread.

## Cause

Each call changed several fields one after another, and ran more code afterwards.

## Fix

What the caller can see is one immutable ledger. A call prepares the next one, and its last line puts that in place and returns,
after the lock is released, with no call or jump in between at which Python could run a handler. Every other step can be done
again. An `OSError` with no errno is passed on, since an alarm's `TimeoutError` is not the socket's. `write_all` counts its own
writes.

## Test

`test_clients_signals.py` raises before every line of `submit`, `next`, `write`, `forget` and `read`.

## Cost

A pipelined write takes 13 to 14 µs of Python's time where it took 7 to 9, and a read about 82 where it took 68 to 83, in two runs
each on a loaded machine.

## Tries and wrong guesses

Undoing a call in an `except` block is not enough. Releasing the lock is itself a place where handlers run, and by then another
thread may have sent the write.
