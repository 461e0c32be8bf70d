# K2362: A write was applied after its ticket was spent and a read had missed it

Status: fixed.

## Found by

A tester, which is a model that wrote none of the code, while it tried to break the fix of [K2101](K2101-write-in-doubt-undoes-a-later-one.md).

## How it showed

The primary crashed with a write that the standbys had. The new one said `UNKNOWN` to the copy, served a read without the write, and then applied it.

## Cause

The new primary answered another node's ticket at once, while its epoch was still opening, and served reads on its proof as a follower.

## Fix

That of [K2390](K2390-copy-at-another-node-revokes-nothing.md): the question is answered only in an open epoch.

## Test

`Ticketed.OnlyAPrimarySaysThatACopysTicketIsSpent`.

## Cost

The reply waits for the epoch to open.
