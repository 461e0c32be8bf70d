# K297: a stock client decodes an integer as text

Status: fixed.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

With replacement characters, as node-redis and ioredis use by default, 250 from `READ` became 12435439.

## Cause

The byte 0xfa is not UTF-8, and the client replaces it with three others.

## Fix

A connection gets [names, integers and text](../names-on-reads.md) unless it asks for stored bytes, whatever library it names or does not name.

## Test

`test_a_client_that_decodes_values_as_text_gets_no_wrong_integer` runs a decoding redis-py 4, and was expected to fail until this fix. `test_a_plain_connection_gets_no_bytes_whatever_library_it_names` covers each command, and `test_javascript_rounds_no_integer` runs the real ioredis and node-redis.

## Cost

A stock client that reads binary values must put `+bytes` in its name, even if it never decodes them. One that unpacked integers gets numbers instead.

## Tries and wrong guesses

The first verdict was that nothing in a request says how the reply will be decoded. The greeting does, so 0.8.0 refused bytes to the libraries that named themselves and may decode. Its tests ran only ioredis 6.2.0, and missed that versions before 5.8 name nothing.

The second verdict was that no rule was left to try, since a client that decodes and one that does not send the same bytes. That took for granted that a read must answer with bytes.
