# K1031: `FIND` took some keys for a library's cursor

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

A group's keys ended as a library's cursor does. A RESP client that paged it got one key twice, or `BEHIND`.

## Cause

The node cut a cursor's ending off any `FROM`.

## Fix

`FROM` is always a key. The libraries take their own cursors apart, and send `FROM` and `PAGE`.

A library's cursor is now longer than any key, so a bare key that is passed in its place is a key too.

## Test

`test_a_key_that_looks_like_a_cursor_is_a_key` fails without the fix. It covers RESP, local readers and Python's client, with small and large pages, and with a bare key as the cursor.

## Cost

The libraries need a node that knows `PAGE` for any page after the first. A cursor takes 1,048 bytes.

## Tries and wrong guesses

Taking `FROM` whole only beside `PAGE` would be less change, but would leave the wrong answer for loops that follow the manual of 0.7.0.

A checksum in the cursor would not do, since a program may store a cursor as a key.
