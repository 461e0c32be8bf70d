# K141: an archive with no cluster id was applied to another cluster's backup

Status: fixed.

## Found by

The outside check of the fixes to the tools.

## How it showed

Two clusters each imported a book. The second's backup was rolled forward with the first's archive, and `restore` exited with 0. 0.5.1 refused every
such archive.

## Cause

The first fix of K107 compared only the backup's last write with the archive, and an import's last write changes no key.

## Fix

Every write of the archive up to the backup is compared with the backup's table. A key that no later write has touched must hold that write's bytes,
and the last change of a key must show. If the backup shows none of the archive's writes, both commands refuse until `--log-cluster` states the backup's cluster.

## Test

`test_such_an_archive_refuses_a_stranger_whose_last_write_changed_no_key`.

`test_a_later_archive_that_names_no_cluster_is_not_applied_to_a_strangers_backup`.

## Cost

Such an archive is read from its start.

## Tries and wrong guesses

The first fix took an archive with nothing to compare on its numbers and epochs, with only a notice.
