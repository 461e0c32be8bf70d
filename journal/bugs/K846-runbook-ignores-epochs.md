# K846: the recovery's runbook compared numbers without epochs

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

The survivor was a deposed primary, whose log ended at write 51. The archive ended at write 2, in a higher epoch, with an acknowledged write. The runbook said to keep the higher number.

## Cause

The operator was left to compare archives and backups by eye.

## Fix

`read_holding` gives the epoch and number of a folder, an archive or a backup, as the same `Held` by which nodes are compared. `recover --compare` refuses if one holds more. `inspect` takes several paths, and names the one that holds the most. The runbooks and messages use those two.

## Test

`test_an_archive_or_a_backup_of_a_higher_epoch_holds_more_than_a_longer_log`.

## Cost

None.

## Tries and wrong guesses

Telling the operator to compare the epochs that `inspect` prints would not do: a recovered folder ends with the recovery's opening, whose epoch outranks every log. `--compare` is not required, since a recovery destroys no archive or backup.
