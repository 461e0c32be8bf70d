# K192: `serve --check` passed a damaged checkpoint, and a link to a missing disk

Status: fixed.

## Found by

The outside check of 0.6.0, on storage and tools.

## How it showed

The check passed a stopped voter whose checkpoint was damaged in its body, and one whose `data` was a link to a disk that was not mounted. Neither could start. It also passed a `cluster_file` that could not be written, which is [K167](K167-reboot-forgets-the-cluster.md).

## Cause

The check read only the checkpoint's label. It took a link that led nowhere for a folder that the start would make.

## Fix

The check runs `inspect` on a stopped voter's folder, and refuses such a link anywhere in the path.

## Test

`test_the_check_reads_all_of_a_stopped_voters_folder_and_follows_its_link` fails without the fix.

## Cost

Checking a stopped voter takes as long as reading its folder. Beside a running one nothing changes.

## Tries and wrong guesses

None.
