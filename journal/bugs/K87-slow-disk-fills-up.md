# K87: a slow standby filled its disk with one checkpoint

Status: open.

## Found by

The outside check of 0.5.1, on storage.

## How it showed

On a disk at 92% of the log's rate, the checkpoint of a 34 MiB table grew past 720 MiB, and the voter exited.

## Cause

The checkpoint that ends a pause carries every record of its scan, and nothing slows those. Its size has no bound as the disk's rate nears the log's.

## Fix

It is given up once its records pass the room that the folder's documented size leaves, and tried again a second later.

## Test

`PauseTest.ItsCheckpointStaysSmallThoughWritesOutrunTheDisk`. `PauseUnderWrites.ItEndsOnADiskThatIsALittleFaster` is expected to fail, and its sibling passes on a disk that is 2.5 times as fast as the writes.

## Cost

With a large table, a paused standby resumes only once its disk is about twice as fast as the writes. It serves reads meanwhile.

## Tries and wrong guesses

[Carrying records for as long as the disk has room](../../experiments/carry-while-there-is-room.patch) ends the pause at 90% of the disk's rate. But it brings back the first bug: the checkpoint of a 2 MB table passed 22 MB, beyond the folder's documented size.

That is no accident of the format. A disk writes D bytes a second, and the writes take W. To hold a recoverable state again, it must write the table's S bytes and all that changes meanwhile, which is `S × D / (D − W)` bytes. So a bound of k tables on the file needs `D ≥ W × k / (k − 1)`.
Leaving out the changes to keys that are not yet scanned would halve W at best, and only for evenly spread writes. That was not built.

Resuming would gain little either. With a large table, a checkpoint of S bytes follows each S bytes of log, so a running voter writes 2W, and such a disk would soon pause again.

The other way is to let the standby ask for room, as a replica does. By the same sum it would have to hold all writers to half of the slowest disk for good, where commits need only three disks. It was not built.
