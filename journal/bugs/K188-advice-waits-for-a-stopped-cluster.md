# K188: A damaged voter's advice waited for a cluster that could not start without it

Status: fixed.

## Found by

The outside check of 0.6.0, on storage and tools.

## How it showed

After a cold start with one damaged folder, that voter said to empty it only if the cluster took writes without it. The upgrade's steps said the same. A cold start needs all five, so that never came true.

## Cause

The wording of [K48](K48-wrong-mode-spoils-folders.md) and K63 guarded the last copy of a write, and forgot the cold start.

## Fix

The message also allows it when all are stopped and three others have their own whole folders, which is within the two bad disks that the promises allow. The upgrade's step says likewise. The old folder is always kept.

## Test

`test_a_cold_start_with_a_damaged_folder_is_told_the_way_on` follows the advice, and fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
