# K2374: The rest of a `MULTI` got `UNKNOWN`, and then landed over a later write

Status: fixed.

## Found by

A tester, which is a model that wrote none of the code, while it tried to break the fix of [K2101](K2101-write-in-doubt-undoes-a-later-one.md).

## How it showed

`MULTI` was answered, and the network held the rest. The client sent the rest again and got `UNKNOWN`. The program set a limit to 0, and the held commands then set it to 1,000,000.

## Cause

`WRITE INMULTI` without `MULTI` was refused before its ticket was spent.

## Fix

The ticket is spent first. An `EXEC` that is sent again alone is part of [K2390](K2390-copy-at-another-node-revokes-nothing.md).

## Test

`Ticketed.TheRestOfATransactionRevokesItsTicket`.

## Cost

None.
