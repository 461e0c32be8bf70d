# K182: Silent connections delayed the error for one client too many

Status: fixed.

## Found by

The outside check of the fixes to the client port, as a lead.

## How it showed

On a TLS port at `max_connections`, 32 connections that sent nothing made the next client wait 10 s for `ERR max number of clients reached`.

## Cause

The error needs a handshake, at most 32 are made for it at once, and each had the 10 s of a login.

## Fix

While all 32 places are taken, a handshake for that error is closed after 0.5 s.

## Test

`test_a_tls_client_past_the_limit_is_told`, whose last part fails without the fix.

## Cost

In such a crowd, a client past the limit that is slower than that sees a closed connection in place of the error.

## Tries and wrong guesses

None.
