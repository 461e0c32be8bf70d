# K112: Python made no progress under overload

Status: fixed.

## Found by

The second outside check of 0.5.1, on the clients.

## How it showed

A pipelining client got no outcome in 40 s and raised `Unavailable`, while a C++ client beside it was only slowed.

## Cause

It sent its whole window with a blocking call, and read nothing meanwhile. When that outlasted `silence`, it dropped the answers
and began again.

## Fix

It sends what the socket takes, and takes in answers while the rest waits.

## Test

`test_answers_are_taken_while_the_node_takes_no_more_writes`.

## Cost

None.

## Tries and wrong guesses

None.
