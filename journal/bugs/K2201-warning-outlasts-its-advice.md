# K2201: after a restore, `status` went on asking for a step that was taken

Status: fixed.

## Found by

A model that played a new user of 0.9.0.

## How it showed

After step 5 of a restore, `status` still said to run `configure --cluster ID` and deploy the settings. Only a restart of each voter ended that, and no step named one.

## Cause

A node reads `cluster_prefix` as it starts, and the advice left out the restart.

## Fix

The warning and step 5 name the restart.

## Test

`test_deployed_identity.py` requires that the warning names it, and that the warning then ends.

## Cost

None.

## Tries and wrong guesses

Taking the setting at a reload was not built. It decides which cluster an empty node joins, so it is safer fixed for a process's life, and a reload would be one more step to name all the same.
