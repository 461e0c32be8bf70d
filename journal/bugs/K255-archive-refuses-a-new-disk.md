# K255: `archive` refused the top folder of a new disk

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

The guide says to give an archive its own disk. On a new ext4 file system, `archive` said that the folder holds files.

## Cause

`lost+found` counted as a file. A voter's folder is judged by its own files, so it had no such fault.

## Fix

A folder with only `lost+found` counts as empty.

## Test

`test_an_archive_may_be_a_disks_top_folder_and_inspect_knows_each_of_its_files` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
