# K101: files got the wrong owner or mode, and counters went back to 0

Status: fixed.

## Found by

The outside check of 0.5.1, on operations.

## How it showed

One `serve` as root left segments that the unit's user could not open. A table's folder that was made again locked readers out. `syncs` and `checkpoints` fell to 0 with a new folder.

## Cause

Only three commands gave their files away. The table's folder got the umask's mode. The counters belonged to one set of files.

## Fix

Every file and folder gets its owner where it is created. The node remembers the modes and groups of the table's folders. The counters belong to the `Disk`.

## Test

`DiskTest.WhatRootMakesGoesToTheOwnerOfTheFolderAbove`, `test_a_tables_folder_is_made_again_with_its_mode` and `WatchTest.CountsOutlastTheFiles`.

## Cost

None.

## Tries and wrong guesses

None.
