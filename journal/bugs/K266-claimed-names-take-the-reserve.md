# K266: names that claim first and write later use up the room of names in use

Status: fixed.

## Found by

The outside check of 0.6.0, on clients' names. 0.5.1 has it too.

## How it showed

On a full table of 128 MiB, 10,866 new names were admitted by a claim alone, and each then tried one overwrite. The only busy name got `FULL` at its request 65.

## Cause

A name that has a claim is in use, so its first page of receipts may take the room that is kept for such names.

## Fix

A new name's claim adds its first page. So the limit on new names counts that page, and a name that was admitted always has room for its first 64 writes. Names that go on beyond those are [K172](K172-receipts-fill-a-full-table.md).

## Test

`Room.ManyNamesThatHaveOnlyClaimedLeaveTheRoomOfNamesInUse` was the marked test.

## Cost

A name that is claimed and never writes takes 1.1 KiB more.

## Tries and wrong guesses

Treating a name as new until its first write was weighed, and not built. A program that claims at its start would then get `FULL` for its first write, which may be the kill switch.
