# K122: one silent node held up every fail-over

Status: fixed.

## Found by

The second outside check of 0.5.1, on the clients.

## How it showed

With a frozen replica in `servers`, the write across a fail-over took a whole `silence`.

## Cause

The search for the primary gave each node in turn the whole `silence`.

## Fix

A node that none has named as primary gets 50 ms, and twice as long each time that it misses that. A try near the call's deadline
gets the whole `silence`.

## Test

`Cluster.ASilentBystanderDoesNotHoldUpTheSearch` and `test_a_silent_bystander_does_not_hold_up_the_search`.

## Cost

A node that takes over 50 ms for a step of connecting is tried more than once.

## Tries and wrong guesses

None.
