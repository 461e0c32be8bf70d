# K1164: `restore` called any paired site's checkpoint warm

Status: fixed.

## Found by

A model that read the code.

## How it showed

A restore from the checkpoint of a promoted site was refused with the advice to seed that site again, although it had the only current data.

## Cause

A checkpoint names no cluster, so the site record's live cluster never equalled its own.

## Fix

The check takes the cluster from the log, where there is one. Otherwise it says that the data does not show its site, and gives no such advice.

## Test

`test_a_restore_calls_no_promoted_sites_checkpoint_warm`.

## Cost

None.

## Tries and wrong guesses

None.
