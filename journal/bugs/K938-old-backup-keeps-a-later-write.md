# K938: `restore --until-time` kept later writes of a backup of 0.7.0

Status: fixed.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

The date was two hours ahead for some writes, and the log was trimmed into those. A later backup was restored to a time before them, and kept them all.

## Cause

This is the rest of [K836](K836-restore-kept-a-write-after-its-time.md). The search gives nothing if the log begins too late, and that was taken for "no later write". `changes --backup` did not search at all.

## Fix

`find_time_in_part` gives the first late record that the log has, whatever it lacks. `restore` and `changes --log` refuse a backup that holds it. From a cluster, `changes` begins to read at that record.
Late writes that no given log has still go unseen in such a backup, since nothing records their times.

## Test

`TimeSearch.APartOfALogShowsItsOwnFirstLateRecord`, and `test_a_backup_of_0_7_0_serves_no_time_before_its_writes`, which `scripts/try-upgrade` runs.

## Cost

One more search by time for `changes --backup`.

## Tries and wrong guesses

None.
