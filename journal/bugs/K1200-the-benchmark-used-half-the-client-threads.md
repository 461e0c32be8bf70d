# K1200: the benchmark used half of the primary's client threads

Status: fixed.

## Found by

A developer, which was a model, by timing 0.7.0 and the fixes in turn.

## How it showed

At 500,000 `trading` writes a second, the median lag rose from 111 to 127 µs at 61a0184 to 162 to 176 µs at f9cfd70. The client threads were busy for 48% of their time instead of 88%, and took 20 writes in a turn instead of 2. No release had this bug.

## Cause

Since K294, each writer of the benchmark claims a name. It did so over a second connection. A node deals connections to its threads in turn, so the four writers landed on two of the four threads.

## Fix

A writer claims and forgets its name over its own connection, as the libraries do.

## Test

`test_numbered_writers_use_every_client_thread`.

## Cost

None.

## Tries and wrong guesses

The new checksums were suspected first, but the time from sequencing a write to serving it had hardly moved.
