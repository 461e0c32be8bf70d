# K297: a stock client decodes an integer as text

Status: open.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

With replacement characters, as node-redis and ioredis use by default, 250 from `READ` became 12435439.

## Cause

The byte 0xfa is not UTF-8, and the client replaces it with three others.

## Fix

It is fixed for every client that names its library, as [K10](K10-stock-client-resends.md) is. Unless the library is known to return bytes, or the connection's name has `+bytes`, a read, a listing, a group or a page of changes with anything but UTF-8 gets an error. UTF-8 is decoded with no loss, so it is still served.
`READINTAFTER` lets such a client read its own writes as numbers.

What remains is a client that names nothing, or a redis-py that was told to replace bad bytes. Its requests equal those of a client that keeps bytes, which is owed the value.

## Test

`test_stock_node_clients_with_their_defaults` and `test_valkey_glide_finds_the_primary` run the real clients. In `newer_redis_py.py`, redis-py 5.3.0 and 7.4.0 return the bytes, or raise if they are told to decode. `test_no_command_gives_an_unknown_library_bytes_until_it_asks_for_them` covers each command. For what remains, `test_a_client_that_decodes_values_as_text_gets_no_wrong_integer` is expected to fail.

## Cost

A program that already asks such a library for bytes must add `+bytes` to its name. Each read pays one branch. With this and the other fixes of its time, a read of ranges takes 2,431 instructions in a batch, where the budget was 2,398.

## Tries and wrong guesses

The first verdict was that nothing in a request says how the reply will be decoded. The greeting does, and the node had been ignoring it.

No rule that looks at the requests is left to try. The damage happens in the client after the reply, and two programs that differ only in that setting send the same bytes. Refusing both would stop every reader of packed records that follows the manual of 0.7.0.
