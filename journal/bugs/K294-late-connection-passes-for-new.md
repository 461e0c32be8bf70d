# K294: a late copy on a late connection is applied again

Status: open.

## Found by

Designing the fix of [K9](K9-once-after-forget.md).

## How it showed

A bare request 1 was applied, and its name forgotten. A copy then came on a connection that the node accepted only afterwards, as from a slow proxy, and was applied again.

## Cause

A node dates a connection from when it accepts it.

## Fix

None is possible for a bare `ONCE`. The name's next user sends the same bytes on a connection that is just as new, and must be served on some connection.
A client rules it out by claiming the name, or by taking one reply from the node before its first write, as logging in and finding the primary do.
That reply does not help a client that itself sends a request again after another has forgotten its name. Only a claim does.

## Test

`test_a_copy_whose_connection_is_late_too_is_not_applied` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Dating a connection from when the listener's queue was last empty was weighed. It would cover a wait in that queue but no proxy, and would refuse `redis-cli` straight after a `FORGET`.
