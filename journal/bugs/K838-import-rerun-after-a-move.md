# K838: running a stopped import again undid later writes, after a move or with both sites named

Status: fixed.

## Found by

Models that tested the two sites and the leads of 0.7.0.

## How it showed

An import was killed between its last write and its report. A desk traded, the sites were switched, and the same command put the file's value back. With the warm site named first, no switch was needed.

## Cause

The fix of [K178](K178-import-skipped-after-a-restore.md) took a `done` marker of another cluster for one whose run had reported. The other site is another cluster, and so is a restored one.

## Fix

`import` asks only the live site's primary, and only the release of a run's name shows that the run has succeeded.

In another cluster, a `done` marker whose name is still held has two meanings: the run was killed before its report, or it succeeded and a promotion or a restore lost the release. Putting the rows is wrong in the first case, and reporting success is wrong in the second. So the next run does neither. It exits with 3 if its rows are the same, and with 1 otherwise, and names the option that loads them anew. It changes nothing, so a loop of retries cannot undo a write either.

## Test

`test_a_rerun_at_either_site_undoes_nothing`, with no move, a switch and a promotion. `test_an_import_must_be_told_to_load_again_after_a_restore_to_its_last_write` replaces K178's test.

## Cost

After a restore to the very write that an import printed, the next import needs `--restart` or `--replace`.

## Tries and wrong guesses

Naming the book in place of the cluster was dropped on paper. It mends a switch, but a restore begins a new book, and a promotion can lose the release.

The first version exited with 3 in the marker's own cluster too. That broke the script of K65, and with it any program that runs a killed import again until it succeeds.
