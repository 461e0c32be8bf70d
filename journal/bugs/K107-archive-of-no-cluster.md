# K107: an archiver that was up before its cluster made an archive that no restore took

Status: fixed.

## Found by

The second outside check of 0.5.1, on the operator's tools.

## How it showed

`restore --log` said "is the archive of cluster , and the backup is of d16ff38a1168fd37", although the archive was whole.

## Cause

A founder calls itself primary as soon as it has won, and has a cluster id only once its epoch is open. A waiting archiver always asked in between.

## Fix

The archiver waits for the id, and no label can be written without one. `restore` and `changes` take an archive that has none if its records follow
the backup, and if the backup's entries agree with the archive's earlier writes. They say that they did.

Such an archive is not resumed, and its message says to keep it. Giving it the id of whichever cluster answers could give it that of a restored one,
and the backups that it covers would then be refused.

## Test

`test_an_archiver_that_is_up_before_its_cluster_learns_its_id`, and `test_an_archive_that_names_no_cluster_is_rolled_forward`, whose files 0.5.1
wrote.

## Cost

None.

## Tries and wrong guesses

The first fix compared only the change of the backup's last write. An outside check restored a stranger's backup with it, because an import's last
write changes no key. Every write of the archive up to the backup is now compared with the table.
