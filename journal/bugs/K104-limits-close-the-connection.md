# K104: Two limits closed the connection where an error is promised

Status: fixed.

## Found by

The outside check of 0.5.1, on wire commands and access, and the one on bad input.

## How it showed

An inline request over 64 KiB got its error, and was then closed with the requests behind it. A TLS client past `max_connections` was reset in its handshake.

## Cause

The parser took a long line for broken framing. The accepting thread could not speak TLS, so it sent nothing.

## Fix

The rest of a long line is passed over, as that of an oversized array is. Up to 32 TLS clients past the limit at a time get a handshake and the error, and more wait in the backlog.

## Test

`RudeClients.AnInlineRequestPastItsLimitIsPassedOver`, and `test_a_tls_client_past_the_limit_is_told`.

## Cost

A refused TLS client costs a handshake.

## Tries and wrong guesses

Sending the error in the clear, as was suggested, would reach a TLS client only as a failed handshake, so it was not built.
