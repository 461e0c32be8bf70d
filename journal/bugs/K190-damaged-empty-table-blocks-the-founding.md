# K190: a damaged empty table kept a cluster from forming

Status: fixed.

## Found by

The simulator, once its flips could strike a table that has no keys.

## How it showed

Node 0 found damage in its table before the first election. It stayed `loading`, and no cluster formed until it was restarted.

## Cause

A voter without a table does not stand, and with an empty log only node 0 does. A voter that has no primary reloads from its own folder, but only did so if its log held something.

## Fix

An empty folder is reloaded too, which gives an empty table.

## Test

`Directed.AClusterIsFoundedThoughItsEmptyTablesWereDamaged` failed before the fix.

## Cost

None.

## Tries and wrong guesses

None.
