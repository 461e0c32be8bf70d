# K81: An HTTP `PUT` wrote a key

Status: fixed.

## Found by

The outside check of 0.5.1, on leads in the clients and tools.

## How it showed

`PUT /x HTTP/1.1` stored the value `HTTP/1.1` under the key `/x`. Only the `Host:` line after it closed the connection.

## Cause

The guard knew only the verb `POST`, and an HTTP request line with the method `PUT` is a valid inline write.

## Fix

The parser takes any inline line that ends in ` HTTP/1.1` or ` HTTP/1.0` for broken framing, whatever its method, and the connection is closed.

## Test

`RudeClients.AnHttpRequestWritesNothing`. Without the fix the `PUT` is answered with a sequence number.

## Cost

An inline write of such a value must quote it. Requests in arrays, which every client library sends, are not affected.

## Tries and wrong guesses

None.
