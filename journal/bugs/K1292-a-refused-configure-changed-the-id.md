# K1292: a refused `configure` had already changed the cluster's id, so its advice failed

Status: fixed.

## Found by

A tester, which was a model, by following the guide to a restore with an edited `node.toml`. No release had this bug.

## How it showed

After the edit was moved as advised, every run was refused for undoing `cluster_prefix`. Moving that too would have tied the node to the old cluster.

## Cause

`cluster.prefix` and `partner.toml` were written before the edits were looked for. In an edited file, any setting that differs counts as an edit.

## Fix

The settings are worked out, and the edits looked for, before anything is written. With `--cluster`, a new id is no undone edit.

## Test

`test_a_run_that_would_undo_an_edit_changes_nothing_and_its_advice_works`.

## Cost

None.

## Tries and wrong guesses

None.
