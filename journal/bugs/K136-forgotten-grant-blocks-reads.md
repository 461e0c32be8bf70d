# K136: A stalled client kept its grant, and a large read waited for good

Status: fixed.

## Found by

The outside check of the fixes to the client port.

## How it showed

With four client threads, one client froze in a `PUT` while a large read held the memory. A later large read got no reply, though the memory was nearly empty. The fix of [K32](K32-client-memory-deadlocks.md) brought this.

## Cause

A grant was given back only when its own connection ran, which a frozen one never does. The read needed every grant back, and nobody is evicted while half the memory is free.

## Fix

`Grants` keeps a list of its holders, and takes all grants back itself whenever memory is plentiful.

## Test

`SmallBudget.AStalledClientKeepsNoGrantOnceMemoryIsPlentiful`.

## Cost

None.

## Tries and wrong guesses

None.
