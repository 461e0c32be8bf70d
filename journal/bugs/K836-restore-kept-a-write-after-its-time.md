# K836: `restore --until-time` kept a later write

Status: fixed.

## Found by

A model that tested 0.7.0's archive, by reading the code and staging the case.

## How it showed

A wrong write was followed by a step of the date 3 s back, and a backup. A restore of that backup to just before the write succeeded, and kept it.

## Cause

The time of the backup's last write stood for all of them.

## Fix

Every point of a log, and so every snapshot, has the latest time of any write. `restore` and `changes --backup` refuse a backup whose time is too late.
A backup of 0.7.0 lacks that time, so `restore` also searches the whole of the log that it is given.

## Test

`test_a_backup_that_holds_a_later_write_serves_no_earlier_time`.

## Cost

Eight bytes in a point, and a comparison for each record. After a write that was stamped far ahead, later backups serve only `--until` and `--from` until that date has come.

## Tries and wrong guesses

Searching the archive alone misses a write from before the archive's start.
