# K230: a write that the cluster had left out stopped `restore --log` and `changes --backup`

Status: fixed.

## Found by

The outside check of 0.6.0, as a lead from the fix of [K191](K191-a-patch-that-no-table-can-apply.md).

## How it showed

With a backup from before such a write, `restore --log` failed and advised `--memory`, which could not help. `changes --backup` failed too. So the writes after it could not be restored until there was a newer backup.

## Cause

Only a voter's replay of its own log knew how to leave out a misfit.

## Fix

Both commands leave it out whole, by the same code. `restore` begins again when it meets one, and names it. `changes` marks its line `left_out`. Both still refuse it if nothing shows that the log is of the backup's cluster.

## Test

`test_restore_and_changes_leave_out_a_write_that_the_cluster_left_out` failed before the fix.

## Cost

`changes --backup` looks up each patched key once more.

## Tries and wrong guesses

None.
