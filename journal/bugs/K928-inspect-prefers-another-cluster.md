# K928: beside a recovered folder, `inspect` preferred a drill's backup

Status: fixed.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

`inspect` named a restore drill's backup as holding the most.

## Cause

A recovered or restored folder names no cluster, so the fix of [K846](K846-runbook-ignores-epochs.md) compared it with anything. A restore's epoch outranks every earlier one.

## Fix

`restore` and `recover` save in the folder's promise whose data it holds, and comparisons go by that id. If either file still names no cluster, the two are ranked only if their histories share an opening record, whose tag is random, and no restore lies between them.

## Test

`test_a_backup_of_another_cluster_never_holds_the_most` and `test_a_recovered_folder_is_not_ranked_against_an_unrelated_cluster`.

## Cost

A file that names no cluster is no longer ranked against an archive, which has no history, or against a file that is more than 48 epochs away. `inspect` still describes each.

## Tries and wrong guesses

The first fix looked only for a restore between the two epochs. That missed two clusters which both began with `init`.
