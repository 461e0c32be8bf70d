# K185: A full btrfs disk ended its voter

Status: open.

## Found by

The outside check of 0.6.0, on storage and tools.

## How it showed

Another program filled the btrfs disks of three voters for 3 s. All three exited with `No space left on device`, so the cluster needed all five again. On ext4 and XFS they carried on.

## Cause

btrfs copies on write, so reserved room serves only the first write of a block. The log reuses its segments, and the promise is written in place.

## Fix

Each new file is marked `FS_NOCOW_FL`. The finder's script then passed in three runs of three.

## Test

`test_a_voter_outlives_a_full_disk_that_copies_on_write` fails without the fix.

## Cost

btrfs keeps no checksums of such files, and they have their own. Files that an earlier release made stay as they are until the voter is replaced, and a snapshot of the file system brings copying back.

## Tries and wrong guesses

None.
