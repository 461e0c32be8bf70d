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

It is fixed for every client that names its library with `CLIENT SETINFO`. Unless that library is known never to resend, a write that changes anything without `ONCE` gets an error that names the remedy. A program that has turned resending off puts `+noresend` in its connections' name.
The name carries it because clients repeat their name on each connection of a pool and after each reconnection, and would not repeat a command of ours. A resent `CLAIM` is let through, since it doubles no write.

What remains is a client that names nothing, such as Debian's redis-py 4.3. It sends the same bytes as `redis-cli` or a raw connection, whose plain writes are right and must keep working. The copy comes on a new connection with the same bytes, and a program that means to write the same
value again sends exactly that. Any rule that drops the one loses the other, which may have been acknowledged. `CLIENT SETNAME`
does not help, since a pool's connections share a name and no command has a number. Nor does watching for a lost reply: the node's kernel may have had the reply acknowledged by a proxy or by a host whose
program never read it, and a program that was told of the lost connection may rightly send the write again itself, and is owed a true answer. `ONCE`, the libraries and the guide's settings
each prevent it.

## Test

`test_ioredis_with_its_defaults_applies_no_write_twice` cuts the real client's connections. `newer_redis_py.py` passed with redis-py 5.3.0 and 7.4.0, over RESP2 and RESP3, with pools, pipelines, reconnections and `asyncio`. For what remains, `test_a_stock_client_that_resends_does_not_undo_a_later_write` is expected to fail.

## Cost

A program that sends plain writes through such a library must number them, or change two options. The entries for valkey-py, go-redis and StackExchange.Redis were not checked against the running libraries, of which no package was at hand.

## Tries and wrong guesses

Refusing every write without `ONCE` would close it, but would break `redis-cli` and every documented plain write.

**No rule that looks at the requests is left to try.** A right program and a resending one send the same bytes, so a node takes both or neither. Taking neither means refusing each plain write until its connection says `+noresend`.
That is the rule above under another name: Debian's `redis-cli` has no option that names a connection, and every program that follows the manual of 0.7.0 would stop.
