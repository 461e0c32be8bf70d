# K214: after a second `recover`, no primary was ever elected

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

`recover` was run twice on the survivor, or its folder was then used for `restore --log`, or a backup from before a recovered cluster's first write was restored. The four voters from `init` never voted for that folder. Release 0.5.1 did not have this.

## Cause

A founding voter is judged by its history up to its restore, since only opening records may follow that. With two restores among those openings, `log::lineage` stopped at the earlier. A folder from `init` votes only for a log that ends where its lineage does.

## Fix

The lineage ends at the last restore.

## Test

`Lineage.EndsWithTheLastOfSeveralRestores` was seen to fail without the fix. `test_a_recovered_folder_can_be_recovered_or_restored_again` runs the first two cases on a cluster.
In the simulator, `Founding.AFolderThatWasRestoredTwice…` fails without the fix. The model breaks `restore_can_found` without its rule `lineage_ends_at_last_restore`.

## Cost

None.

## Tries and wrong guesses

None.
