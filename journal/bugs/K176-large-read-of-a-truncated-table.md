# K176: A large read of a truncated table got `ERR`, and no other node was tried

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

While one replica's table file was cut short, a read of over 1 MiB raised `Error` in Python and was `invalid` in C++, with the advice to restart the node. Five other nodes served.

## Cause

A large read opens the table again by its path, and only a missing file was turned into a refusal. The libraries also took `ERR busy`, from a node that could start no thread, for a fault of the request.

## Fix

Every failure to open the table is a `STALE`: `loading`, `damaged`, or `busy` if the system refused. The libraries take `ERR busy` for the refusal `busy`, and try another node.

## Test

`RudeClients.ALargeReadOfATableThatWasCutShortIsRefused`, `Client.AReadThatOneNodeHasNoThreadForIsTriedOnAnother` and `test_a_node_that_cannot_serve_refuses`. They fail without the fix.

## Cost

None.

## Tries and wrong guesses

None.
