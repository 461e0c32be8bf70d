# K821: a `last-batch` that was moved away was still saved in its new place

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md), by staging cases against the fix of [K750](K750-a-shared-sync-passed-for-torn.md).

## How it showed

That file was moved out of a running voter's folder. The voter then confirmed a backlog with one sync, and its power was cut. A changed byte in that backlog passed for a torn write, as it did before K750.
The archiver saves that file with the same code.

## Cause

A save made the file again only if it had no name left at all.

## Fix

A save makes it again unless its name in the folder leads to the open file.

## Test

`BacklogTest.IsNotTakenForTornThoughLastBatchWasMovedAway` fails without the fix.

## Cost

Three more system calls beside each sync of that file.

## Tries and wrong guesses

None.
