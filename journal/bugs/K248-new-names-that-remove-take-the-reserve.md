# K248: new names that removed a key used up the room of names in use

Status: fixed.

## Found by

The outside check of 0.6.0, on the fix of [K172](K172-receipts-fill-a-full-table.md).

## How it showed

On a full table of 128 MiB, 14,283 new names each made one numbered `REMOVE` of a small key. The only busy name then got `FULL` for an overwrite, though 32 are promised room.

## Cause

A new name could use the room of names in use if its write freed memory. That left out its own record, so a write that freed 193 bytes and took 1,090 passed.

## Fix

Such a write stops at the capacity, as it did in 0.5.1. Only one that frees at least what its record takes may go past it.

## Test

`Room.NewNamesThatRemoveLittleLeaveTheRoomOfNamesInUse` fails without the fix. The finder's script passes.

## Cost

None against 0.5.1.

## Tries and wrong guesses

Stopping these writes where other new names stop was weighed. It would refuse removals that 0.5.1 takes.
