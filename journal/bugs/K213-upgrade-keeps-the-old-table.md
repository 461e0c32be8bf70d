# K213: After an upgrade, a node had no room for its table

Status: fixed.

## Found by

The outside check of 0.6.0, on the table.

## How it showed

By the changelog's steps, with a local reader of 0.5.1 still running, the node exited with `no room for the N bytes of the table` at every start. It needed room for two tables, and the old one no longer had a name. With 3% to spare it failed without any reader.

## Cause

A start frees the table that it replaces, but did so only for a table of its own version. It counted that room as free all the same.

## Fix

A start withdraws and frees the table of any earlier version. The three words that it writes have the same place in all four, which is asserted.

## Test

`TableFileTest.AnEarlierReleasesTableIsWithdrawnAndFreed` fails without the fix. The upgrade's own tests missed it, because `lab down` deletes the tables.

## Cost

None.

## Tries and wrong guesses

Freeing the memory alone would be unsafe. The readers of a node that was killed may still have a deadline ahead, and would take the zeros for missing keys.
