# K49: after an interrupted restore, the voters founded an empty cluster

Status: fixed.

## Found by

The outside check of 0.5.1, on the data tools.

## How it showed

`restore` was killed, the service started by itself, and a replica answered nil for a key of the backup.

## Cause

Until its last moment `restore` left nothing that made the folder differ from an empty one. Nor did a restore that was refused.

## Fix

`restore` first syncs a file `restoring`, and removes it last. A start, `init`, `inspect` and `recover` refuse a folder that has it, and `restore` may be run again.

## Test

`RebuildTest.NothingStartsFromARestoreThatDidNotFinishUntilItIsRunAgain`.

## Cost

A refused restore leaves that file.

## Tries and wrong guesses

None.
