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

## Test

`test_a_key_that_looks_like_a_cursor_is_a_key` fails without the fix. It covers RESP, local readers and Python's client, with small and large pages.

## Cost

The libraries need a node that knows `PAGE` for any page after the first. A library must be given the page's own cursor, as the manual says: it would still misread a bare key with that ending.

## Tries and wrong guesses

Taking `FROM` whole only beside `PAGE` would be less change, but would leave the wrong answer for loops that follow the manual of 0.7.0.
