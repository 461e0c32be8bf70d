# K297: a stock client decodes an integer as text

Status: open.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

With replacement characters, as node-redis and ioredis use by default, 250 from `READ` became 12435439.

## Cause

The byte 0xfa is not UTF-8, and the client replaces it with three others.

## Fix

None is possible in the node. Its reply is right, and nothing in a request says how the reply will be decoded. `READINT`, the libraries and the guide's settings each avoid it.

## Test

`test_a_client_that_decodes_values_as_text_gets_no_wrong_integer` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
