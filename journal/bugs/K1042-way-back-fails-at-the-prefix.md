# K1042: the changelog's way back to 0.7.0 failed at its first command

Status: fixed.

## Found by

A tester, which was a model, by following the changelog.

## How it showed

After the upgrade's steps, the `configure` of 0.7.0 called `cluster.prefix` damaged, and asked for an id from `status` while every node was stopped. No release had this bug.

## Cause

The fix of K851 writes all 16 digits there. The test of the way back showed it, but CI does not run that test, since it needs a build of 0.7.0.

## Fix

The changelog's step gives the id from that file as `--cluster`.

## Test

`test_the_way_back_works_after_every_step_of_the_upgrade`.

## Cost

None.

## Tries and wrong guesses

A second file for the whole id was considered. It would exist only for the older program.
