# K129: a restore that could not open its backup left no mark

Status: fixed.

## Found by

The outside check of the fixes to storage.

## How it showed

With an empty or missing backup, `restore` failed and made no folder. The voters then founded an empty cluster.

## Cause

The fix of K49 marked the folder only after the backup had been opened.

## Fix

It marks the folder first.

## Test

`RebuildTest.NothingStartsFromARestoreWhoseBackupIsMissing`.

## Cost

A mistyped backup leaves a folder with the mark, into which the right one can be restored.

## Tries and wrong guesses

None.
