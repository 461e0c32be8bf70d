# K231: a snapshot's writes took the next checkpoint's room

Status: fixed.

## Found by

A check of the fix of K217, with a growing table on small disks, under kills and partitions.

## How it showed

A voter on a disk of a little over `2S` installed a snapshot that was an eighth larger than its table. No later checkpoint fitted beside that, so its log stopped for good.
Another waited for ever for room for the last megabytes of a snapshot, though the load had ended and a new one would have fitted.

## Cause

A snapshot holds the writes that arrive during its transfer. It was taken if it fitted beside the old folder, which may be far smaller, or empty.

A snapshot that the disk does not take was given up only while it was loading, and not once the rest of it was in the saver's buffer.

## Fix

A snapshot, or the checkpoint that ends a pause, is refused if its writes would leave no room for the next checkpoint. A snapshot that waits for room is given up after `timers.transfer_idle` in every state.

## Test

`SmallDisk.TakesNoSnapshotWhoseWritesLeaveNoRoomForTheNextCheckpoint` and `CrampedDisk.ASnapshotWhoseEndHasNoRoomIsFetchedAgain`. Both were seen to fail without the fix.

## Cost

None on disks of the documented size. On a smaller one, a voter may get its table only when the load falls.

## Tries and wrong guesses

None.
