# K57: a Python signal handler entered a call that was under way

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader.

## How it showed

After a handler's `flush()`, failed writes were confirmed. After its `close()`, the bytes of a value ran as commands. After its
write during a read, `sequence` went back.

## Cause

The client's lock was re-entrant, redis-py reconnected by itself in the middle of a command, and a read assigned `sequence`
without a comparison.

## Fix

A call on the pipeline that interrupts another gets a `RuntimeError`, and a `close()` leaves a note for the outer call. A
connection is taken out of its place while it is used, and put back only after a whole exchange, so reads need no guard and a kill
switch may still write during one. The package now speaks RESP on a socket of its own, which never reconnects.

## Test

`test_clients_signals.py` runs a handler before every line of a call.

## Cost

The package no longer installs redis-py.

## Tries and wrong guesses

None.
