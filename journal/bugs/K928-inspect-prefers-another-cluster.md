# K928: beside a recovered folder, `inspect` preferred a drill's backup

Status: open.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

`inspect` named a restore drill's backup as holding the most.

## Cause

A recovered or restored folder names no cluster, so the fix of [K846](K846-runbook-ignores-epochs.md) compared it with anything. A restore's epoch outranks every earlier one.

## Fix

Without both ids, two files are not ranked if a restore lies between their epochs. An unrelated cluster whose epochs are near, as when both began with `init`, is not told apart from such a folder.

## Test

`test_a_backup_of_another_cluster_never_holds_the_most`.

`test_a_recovered_folder_is_not_ranked_against_an_unrelated_cluster` shows what is still open, and is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
