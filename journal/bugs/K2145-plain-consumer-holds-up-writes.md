# K2145: Plain consumers of wide records held up every writer

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code.

## How it showed

With records of 100 fields, a write's median time was 2 to 5 ms beside four raw consumers that caught up on the primary, and 39 to 127 ms beside four plain ones.

## Cause

Each change walked all of its layout's fields four times, even to patch one integer. A reply's room counted only packed bytes, and its memory was reckoned with every field's name.

## Fix

A change finds the fields that it covers by bisection. One routine both measures and encodes it. If the names would pass the reply's room, the reply is made again with fewer writes.

## Test

`test_names_count_towards_the_size_of_a_feeds_reply` bounds the reply. The time is not tested. On four busy cores, the tester's script gave 3.1 ms beside raw consumers and 8.6 ms beside plain ones.

## Cost

Replies with names hold fewer writes. A single write is still encoded in one turn, however large.
