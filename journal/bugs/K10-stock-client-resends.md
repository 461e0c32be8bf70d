# K10: a stock client that resends applies a plain write twice

Status: open.

## Found by

The project's own documents.

## How it showed

After a lost connection, several Redis clients send their unanswered commands again. A plain write is then applied twice, perhaps
over another client's later write.

## Cause

A plain write carries no identity.

## Fix

None is possible in the server. The copy comes on a new connection with the same bytes, and a program that means to write the same
value again sends exactly that. Any rule that drops the one loses the other, which may have been acknowledged. `CLIENT SETNAME`
does not help, since a pool's connections share a name and no command has a number. Nor does watching for a lost reply: the node's kernel may have had the reply acknowledged by a proxy or by a host whose
program never read it, and a program that was told of the lost connection may rightly send the write again itself, and is owed a true answer. `ONCE`, the libraries and the guide's settings
each prevent it.

## Test

`test_a_stock_client_that_resends_does_not_undo_a_later_write` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Refusing every write without `ONCE` would close it, but would break `redis-cli` and every documented plain write.
