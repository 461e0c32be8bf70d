# K260: a folder that is made again may have no room for its checkpoint

Status: open.

## Found by

The outside check of 0.6.0, on storage.

## How it showed

On a disk of `2S + 40 MiB` a standby lost a file, and its table grew from 4 to 63 MiB before the new checkpoint was taken. It tried that checkpoint every second for ever, and confirmed nothing. No data was lost.

## Cause

Its old log had 122 MiB of the disk. That is in no catalog while the folder is made again, so nothing trimmed it, though a start needed next to none of it.

## Fix

When the new checkpoint has no room, the old segments that no start needs are removed, oldest first. What a start needs is judged by the checkpoint that is there now, so a folder that could start still can.

**It stays open if the log since the old checkpoint has the room.** That log may hold the last copy of a write until the new checkpoint is in place, so it cannot go first.
A fold would free it, but reads the files that the voter has given up, and takes the table, which may be the only whole copy. The voter names the lack of room, and carries on once it has more.

The voter also [holds a checkpoint's room](../held-room.md) from other files, so this now takes a table that grows after the disk has filled.

## Test

`test_a_folder_is_made_again_though_its_old_log_has_the_room`, which was seen to fail without the fix. Its case in which the table grows is expected to fail. The finder's script passes.

## Cost

None on disks of the documented size.

## Tries and wrong guesses

The first test let the table grow behind slow syncs, as the finder did, and at times the checkpoint came first.
