# K905: `inspect` passed an archive whose gap backup was damaged

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

One bit of `gap-N.backup` was flipped. `inspect` of the archive found no damage, and the restore failed.

## Cause

It read only the archive's label and log.

## Fix

It checks and lists each gap's backup.

## Test

`SnapshotFile.InspectOfAnArchiveNoticesDamageToAnyByteOfAGapsBackup`.

## Cost

`inspect` reads those files.

## Tries and wrong guesses

None.
