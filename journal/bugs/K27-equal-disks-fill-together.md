# K27: equal disks filled together, and the voters exited

Status: fixed.

## Found by

The project's own documents.

## How it showed

On five disks of 96 MiB, three to five voters exited after 40 MB, with no write refused first.

## Cause

`retain_log` and the checkpoints ignored the free space, and a failed reservation was fatal.

## Fix

When room is short, a voter makes small segments, takes a checkpoint at once, leaves room for that, and reuses retained log. A reservation that fails is tried again, and
the log's thread still carries out a pause meanwhile. A failed write or sync stays fatal.

Three disks that cannot hold two checkpoints still stop the cluster, until there is room. Their voters stay up, and need no restart.

## Test

`test_equal_disks_that_cannot_hold_the_retained_log_go_on_taking_writes` and `test_a_full_disk_moves_the_primary_and_its_voter_carries_on_once_there_is_room`.
The second replaces a test that expected the voter to exit.

## Cost

A disk that is too small keeps less log than `retain_log`.

## Tries and wrong guesses

None.
