# K908: the changelog's way back failed after the upgrade's last steps

Status: fixed.

## Found by

A model that tried the leads of 0.7.0's testers.

## How it showed

After step 7 of the upgrade to 0.7.0, every node of 0.6.0 exited on the unknown setting `cluster_prefix`.

## Cause

The steps named the backup as the way back, and said nothing of the settings. Their test never ran `configure`.

## Fix

The way back now begins with the older release's `configure`.

## Test

`test_the_way_back_works_after_every_step_of_the_upgrade`, in `upgrade.py`, goes from 0.7.0 to this release and back, on deployed hosts. It needs the older program, so `scripts/try-upgrade` runs it. The way back to 0.6.0 was run only by the model that found the bug.

## Cost

None.

## Tries and wrong guesses

None.
