# K185: A full btrfs disk ended its voter

Status: fixed.

## Found by

The outside check of 0.6.0, on storage and tools.

## How it showed

Another program filled the btrfs disks of three voters for 3 s. All three exited with `No space left on device`, so the cluster needed all five again. On ext4 and XFS they carried on.

## Cause

btrfs copies on write, so reserved room serves only the first write of a block. The log reuses its segments, and the promise is written in place.

## Fix

Each new file is marked `FS_NOCOW_FL`. The finder's script then passed in three runs of three.

A snapshot, a copy that shares blocks, or an old release's file still brings copying back. So a write or sync that fails for lack of room now counts like a lost file. It is never tried again: the voter stops confirming, and makes its folder again from memory, in new files.

## Test

`test_a_voter_outlives_a_full_disk_that_copies_on_write` fails without the fix.

It now also runs with a snapshot, and `NoRoomTest` refuses a write to each kind of file. `FaultTest`, in which an error is final, uses `EIO` where it used `ENOSPC`.

## Cost

btrfs keeps no checksums of such files, and they have their own. A folder that is made again loses its retained log.

## Tries and wrong guesses

None.
