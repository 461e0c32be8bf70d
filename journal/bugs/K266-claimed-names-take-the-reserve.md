# K266: names that claim first and write later use up the room of names in use (open, as a part of K172)

Status: open.

## Found by

The outside check of 0.6.0, on clients' names. 0.5.1 has it too.

## How it showed

On a full table of 128 MiB, 10,866 new names were admitted by a claim alone, and each then tried one overwrite. The only busy name got `FULL` at its request 65.

## Cause

A name that has a claim is in use, so its first page of receipts may take the room that is kept for such names.

## Fix

None. The table cannot tell the 32 names that will be busy from thousands that are at the same request and will stop there. It must give each the page that it asks for, or refuse one of the 32. So any reserve can be spent by enough names, whichever page is chosen as the test of being in use. This is [K172](K172-receipts-fill-a-full-table.md).

## Test

`Room.ManyNamesThatHaveOnlyClaimedLeaveTheRoomOfNamesInUse` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Treating a name as new until its first write was weighed, and not built. A program that claims at its start would then get `FULL` for its first write, which may be the kill switch.
