# K2105: A reconnection lost `MAXAGE`

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, with redis-py 4.3.4 against unchanged nodes.

## How it showed

After its node's restart, a client with a limit of 50 ms was served about 120 reads beyond it, up to 350 ms into a primary's silence.

## Cause

The limit belonged to the connection, and stock clients repeat only their login, protocol and name. `CLIENT AGES` was lost likewise, and the last value of a reply then passed for its age.

## Fix

The name carries both, as `+maxage=N` and `+ages`. The two commands need checksums, which only the libraries send, unless they repeat what the name says. So a program can do both while nodes of 0.9.0 remain. A malformed limit closes the connection, since ioredis ignores a refused name.

The rest of what a connection remembers was gone through. A lost `PATIENCE` changes only how soon a read is refused. A lost `CLIENT RAW` changes a reply's type or gives `ERR`. A lost login gives `NOAUTH`, and a lost `MULTI` gives `UNKNOWN`. A connection's floor is not needed to read a write on the primary, whose table holds each write before it is answered.

## Test

`test_a_new_connection_tells_a_skip_and_keeps_the_settings_in_its_name` and `Commands.WhatAPoolWouldLoseInSilenceIsRefused`.

## Cost

None in speed. Programs that sent either command must change.

## What was not chosen

`CLIENT RAW` does not admit `MAXAGE`, because a reconnection loses both, and text reads the same afterwards.
