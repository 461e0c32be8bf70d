# K251: The upgrade's steps needed memory for two tables

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

After the changelog's second step, a stopped voter of 0.5.1 still held its table's file in memory. `inspect` then loaded the old checkpoint beside it, so at 13 GB each voter would have needed about 26. The kill for lack of memory was not staged.

## Cause

A checkpoint of 0.5.1 has to be loaded to be checked, and the steps did not free the kept table, which 0.6.0 cannot use.

## Fix

The second step now stops the local readers and removes each table's file.

## Test

Only the steps changed. `testing/cluster/upgrade.py` already upgrades with the tables removed.

## Cost

None.

## Tries and wrong guesses

Truncating the file would free it under running readers too, but a reader of 0.5.1 dies of that.
