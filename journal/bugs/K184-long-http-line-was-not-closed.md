# K184: An HTTP request with a line over 64 KiB ran its body as commands

Status: fixed.

## Found by

The outside check of the fixes to the client port, as a lead.

## How it showed

`PUT /` with a path of 64 KiB and no `Host:` header got the error for a long line, and the `PUT k v` in its body was applied. Browsers send that header first, which closed the connection.

## Cause

An inline request is known as HTTP by its end, and the end of a long one was passed over unseen. Only `POST` was known by its start.

## Fix

The end of a long line is checked like that of any other, and the case for `POST` is gone.

## Test

`RudeClients.AnHttpRequestPastTheInlineLimitWritesNothing`, which fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
