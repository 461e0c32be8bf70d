# Files removed under a running node

With the files of three running voters deleted, 0.3.0 acknowledged writes for the 30 s that it was watched. A write and a sync both succeed on a file
that has no name, and the log thread keeps its segment open, so nothing failed until the next segment was needed.

## Noticing

| Option | Why not, or why |
|---|---|
| `fstat` for a link count after each sync | Closes the window to one batch, but sees only the open segment. A lost checkpoint or older segment is as fatal, and so is a renamed folder, which changes no link count. An idle voter would never look. |
| inotify | Reports the node's own renames and removals too, and not a rename of a parent or a mount over it. |
| `stat` every name that a start would need, every 100 ms | Chosen. Device, inode and size must be as first seen. It is off the log thread. |

Writes are still confirmed for up to 100 ms after a removal. They are in the memory that the new files are made from, so only a crash before
that is finished loses them. A failed `open` or `rename` with `ENOENT` counts as a loss too: otherwise the segment thread often found out first, and ended the node.

## Making the folder again

Exiting is the usual answer to a disk fault, and here it could destroy the last copy. The voter instead drops its disk threads, starts a blank log at its
applied point with the ring's tail, and takes a checkpoint at full speed.

- The first idea was to freeze `synced`. The ring keeps whatever is not synced, so the node would have stopped applying within 32 MiB, and then asked for a
  snapshot. Instead the log goes on, and one flag, `is_lost`, takes the path of an overdue sync: no confirming, no standing.
- An ordinary checkpoint waits for its end to be acknowledged. With three folders gone nothing is acknowledged, so this one cannot wait. A peer's snapshot never did.
- Old files stay until the new checkpoint is in place. The new log skips a segment number and starts with an empty batch, so a crash in between leaves a folder that
  is refused as damaged. Without that batch, five idle voters would have restarted as a valid, empty cluster.
- Copying deleted files back through open descriptors would be simpler, but needs a descriptor for every segment, and cannot mend a truncated file.

## The table

Linux will not link a file again once its last name is gone, and a symbolic link to `/proc/PID/fd` is closed to `table_group`. So the node copies the table into a new file
2 MiB a turn, maps each piece over the old address, and punches it out of the old file. That takes no more memory, and snapshot threads keep reading. The price is that reads
are refused during the copy, also those of readers that had the old file mapped. Confirming goes on, since no acknowledged write depends on this file.

A table file that is truncated in place still ends the node with SIGBUS.

## Measured

One run on a busy machine, with 5 million keys in 980 MB and no load. Times are from the start of `rm`.

| Removed | Noticed after | Made again in a further |
|---|---|---|
| A voter's folder | 0.14 s | 1.32 s |
| A table, on huge pages | 0.34 s | 0.26 s |

## A folder in memory

`statfs` names tmpfs and ramfs, and both are refused. `storage.allow_volatile` is for measuring without the disk. A RAM block device, or a disk that ignores flushes, cannot be told from here.
