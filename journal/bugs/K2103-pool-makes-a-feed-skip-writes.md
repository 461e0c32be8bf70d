# K2103: With a pool, `CHANGES NEXT` skipped writes

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, with redis-py 4.3.4 against unchanged nodes.

## How it showed

Two consumers that shared one client each missed 6 to 18 of 200 writes, with no error.

## Cause

`NEXT` goes on from the connection's place, which was the other consumer's.

## Fix

`NEXT` needs `CLIENT RAW` or checksums, and otherwise gets an error that says to pass the cursor. `+bytes` is not enough, since a pool gives that name to all its connections. `BEHIND` ends with the cursor, because only `NEXT` could keep the start that `NOW` had chosen.

## Test

`test_consumers_that_share_a_pool_cannot_take_each_others_places` and `Commands.WhatAPoolWouldLoseInSilenceIsRefused`.

## Cost

A consumer that gets names has one request in flight at a time. The libraries send checksums, and are unchanged.

## What was not chosen

A tag for each consumer would still repeat writes when one returns to a connection that it has used before.
