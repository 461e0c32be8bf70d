# K1542: An `EXEC` that was sent again got `ERR`, though its writes were applied

Status: fixed.

## Found by

A model that looked for errors which come before a ticket is checked. Release 0.8.0 has the same reply in its code.

## How it showed

ioredis 5.7 sent a transaction command by command, and a proxy lost the reply to `EXEC`. The client sent `EXEC` again on a new connection, and got `ERR EXEC without MULTI`. `ERR` means "not applied", so a program would add the same sum again under a new ticket.

## Cause

The identity is in an earlier command, which the client does not send again once it has its `QUEUED`.

## Fix

`EXEC` without `MULTI` gets `UNKNOWN`.

## Test

`test_an_exec_that_is_resent_alone_is_in_doubt`.

## Cost

None.

## Tries and wrong guesses

If that client loses its connection just after the reply to `MULTI`, it sends the queued commands on their own. The one with the identity is then applied alone, and an exposure of 250 passed a limit of 100 that a later command guarded. No node can tell that from a single write, so the manual says to send a transaction in one piece, as ioredis does by default. Taking an identity inside `MULTI` only as a command with no clause would end it, but breaks programs that follow the manual.
