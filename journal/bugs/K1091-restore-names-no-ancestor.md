# K1091: two kinds of restore call the numbers of kept writes discarded

Status: fixed.

## Found by

A model that tested [numbers with their books](../a-number-and-its-book.md) on real nodes.

## How it showed

After `restore --log` from a checkpoint, or from a backup older than a recovery in that log, the cluster held an acknowledged write but called its number discarded.

## Cause

The restore named the backup's cluster as its ancestor. A checkpoint names no cluster, and a recovery begins another.

## Fix

`cluster_at` names the cluster that made the restored state. That is the log's own, unless the restore stops before a recovery in the log, whose record then names it. The backup's is used where the log names none.

## Test

`test_a_restore_names_the_book_of_its_last_write`.

## Cost

A restore that stops before a recovery reads the log on to that recovery.

## Tries and wrong guesses

Always taking the log's cluster would name the wrong book when `--until` stops before a recovery.
