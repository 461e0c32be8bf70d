# K422: A voter goes on abstaining after it has a table again

Status: fixed.

## Found by

Giving the node [explicit states](../explicit-states.md).

## How it showed

It was found by reading. A voter that had begun to abstain in order to borrow a table, and then got a snapshot from the primary, ignored requests for votes for the rest of eight election timeouts. An election that needed it would have waited for up to 200 ms at the defaults.

## Cause

The abstention was only a deadline, and nothing but a loan ended it early.

## Fix

It is a state of `Rescue`, which a whole table ends.

## Test

`RescueTest.ItVotesAgainAsSoonAsItHasATable` fails without the fix.

## Cost

None.
