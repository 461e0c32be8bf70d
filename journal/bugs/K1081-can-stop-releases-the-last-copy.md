# K1081: `--can-stop` releases the replica with the last copy

Status: fixed.

## Found by

A model that tested the fix of [K990](K990-three-old-folders.md).

## How it showed

Old copies elected a primary while a replica was cut off. `status` then named the replica as holding records that the voters lack, but `status --can-stop` said yes. A rolling restart would destroy the last copy.

## Cause

`--can-stop` looked for a last copy only when there was no primary.

## Fix

It says no for any node whose last report has that trouble, unless that node is serving.

## Test

`assert_the_replica_is_named_and_keeps_the_write` in `test_old_copies.py`.

## Cost

None.

## Tries and wrong guesses

None.
