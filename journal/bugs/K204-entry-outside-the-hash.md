# K204: a whole but old entry spoiled a checkpoint, and decided writes

Status: fixed.

## Found by

The simulator, on seed 885005364, with a stray write. A reading of [K191](K191-a-patch-that-no-table-can-apply.md) showed that old pages do the same on a real node.

## How it showed

With old pages put back in a table's file, a backup succeeded and `restore` refused it. On a primary, a guard passed on a limit that had since been lowered, `ABSENT` passed on a key that existed, and a patch was acknowledged that every node then left out. The scrub never found such an entry.

In the simulator, an idle primary ended a checkpoint just after a stray write, and its next start refused the folder.

## Cause

Every check of an entry, a hole or a slot lay in the table's own bytes, so it showed that they were whole, and not that they were current. Nothing compared the entries with the running hash, short of a load.

The simulator's stray write has a second cause. It changes the hash with no record, and a snapshot ended on an agreement that had been reached at the same position before that change.

## Fix

The writer keeps a [shadow](../../docs/design/table.md#the-shadow) of every cell and every run of slots in its own memory. The sequencer, every change, the scan and the scrub compare the table with it. So a primary steps down before it decides by old bytes, and a snapshot that meets them fails. A kept table is used only if it gives the shadow that its last writer had.

Reads and listings through the node's port are compared with the shadow too, and refused if they differ.

A snapshot also fails if the hash changes while the position does not, or if a primary's table takes a put between two runs of writes.

Local readers have no shadow, so the table now lies in [sealed memory](../../docs/design/table.md#the-seals), where no other program can put old pages. A debugger of the node can still change that memory, as it can the node's code.

## Test

`test_old_pages_in_the_primarys_table_decide_no_write` and `test_a_backup_of_old_pages_fails_or_can_be_restored` failed before the fix, in all four cases. `OldPages` in `shadow_test.cpp` puts back random pages and cache lines. `Directed.ACopyOfATableWithAnEntryOutsideItsHashDoesNotEnd` was marked as expected to fail for a primary, and now covers a standby too.

`test_no_read_through_a_nodes_port_is_served_from_old_pages` failed on a primary and on a replica before those reads had the shadow.
`test_no_local_read_is_served_from_old_pages` stores through a mapping of the file, and of each piece. Its earlier form was expected to fail. `NoDescriptorCanChangeOrCutIt` tries each system call, and `AReaderOfAPausedNodeRefusesAndThenFollowsIt` checks that idle readers free a dead node's memory.
Tests of damage now write through `/proc/PID/mem`.

## Cost

A node takes 2.6% of `memory` more. Each change touches one more cache line, and a new or removed key two. So does each key of a read through the port. A start with a kept table reads its index and the head of each entry.

A clean stop and a warm start each copy the table. A reading process has a thread, and one that is stopped holds a dead node's table until it runs. A lack of memory now meets the kernel's OOM killer, and not a full tmpfs, though the start still checks that folder's room.

As first built, the most writes a second fell from about 1.15 to 0.75 million. A run's word was not prefetched, and the writer made the reader's check of a missing key as well as its own. Both were then mended.

## Tries and wrong guesses

The table was first a named file, with three guards: a read-only mode, an inotify watch, and the immutable flag under the packaged unit. A store through a mapping passed the first two, and containers lack the third. The seals replaced all of them.
The costs for which seals were first turned down, below, were met by cutting the table into pieces and by the readers' thread. Sealing only the size would have let the node free a table under a stopped reader, but would have left root a way to write.

[The shadow was built as a System V segment](../../experiments/shadow-in-a-segment.patch), which has no file to put back, and which local readers attach. On a lab, a local read of old pages was then refused, where it gave the old value. But a reader in another IPC namespace, as in a container that mounts the tables' folder, could not open the table at all, and it works today. Nor could any reader while the node was stopped. Going on without the shadow would leave the bug for those readers, unseen. So it was not taken.

Two other ways for local readers were not built. A shadow in a second file would come back with a copy of the folder. A chain of version numbers from each page up to the header would always show old pages, but every read would walk it while every write changes it, and the file would outgrow its promised size.

These were weighed and not built either. A sum over a whole scan would guard snapshots and no decision, and needs the terms of the entries that change meanwhile. Holding each answer until a standby's hash has agreed would catch a patch, and not a guard that passes wrongly. A shadow inside the file would come back with the pages.

### The immutable flag

Three ways to set it ran on an emulated Debian 12 machine, with Linux 6.1.0-50, systemd 252 and the packaged tmpfs. A replica ran under the unit, beside five voters.
In each, the node went on writing through its mapping while the file was immutable. For the first and the last, root's `dd`, `truncate` and `rm` were tried, and all were refused.

| Who sets and clears it | Clean restart | Crash, then `rm` | Also |
|---|---|---|---|
| [The node](../../experiments/immutable-table.patch), with `CAP_LINUX_IMMUTABLE` | Reloaded | Refused | Without that capability it did not start, and a lab or a container usually lacks it. After a crash, a program without the patch did not start either. |
| The unit, after the start and after the stop | Reloaded | Worked | |
| The unit, which clears it before a stop too, and only if it is set | Kept its table | Worked | It also came back after a crash and after the watchdog, kept its table through a start with a bad setting, and ran with a table elsewhere. |

The last was taken. The first two reloaded because a change of flags changes the file's `ctime`, by which a start tells that a kept table is untouched. A probe of the flag alone had missed that.
The node could have mended it by clearing the flag earlier, but it cannot clear one after its own crash, nor run everywhere without a fallback.

`systemctl reload` runs `serve --check`, which opened the table for writing. It now only reads a running node's.

### Other ways to guard the file

[A probe](../../experiments/guard-a-mapped-file.py) asked Linux 7.3 about the first six of these. Only the watch was built into the node.

| Way | Result |
|---|---|
| A sealed `memfd`, which readers get over a socket | The node's stores go on, and a write and a truncation get `EPERM`. But so do a new writable mapping and the punching of a hole. So a warm restart would need a copy and twice the memory, and one idle reader would pin a dead table whole, as in [K89](K89-readers-touch-a-dead-table.md). |
| An unsealed file that has a name only while its node is stopped | It can be named once, and gets `ENOENT` at the second stop. After a crash, no later start could reach it to free it. |
| A lease, which would hold up an open for writing | Both kinds get `EAGAIN`, since the node's own mapping counts as a writer. |
| `ETXTBSY`, by running the file as a program | The kernel refuses to run it, for the same reason. |
| The file's `mtime` | It shows every write, and a mapped store unless a load came first. But `touch` and the node's own page faults change it too, and each false alarm would cost a reload. |
| inotify | It showed `cp`, `dd`, `tar --overwrite`, `truncate`, `fallocate`, `copy_file_range` and `sendfile`. It showed no mapped store, and gave no false alarm. |
| Only the shadow in a sealed `memfd` | Every local read would miss the cache once more, and no reader could open the table of a paused or stopped node. |
| A file whose name keeps changing, behind a small one that points to it | A copy would never come back under the live name. But removing `table` would no longer free the memory, which the upgrade steps rely on. |

In a lab with the default staleness bound, three old pages were written over a replica's table 20 times, under a reader that never rested. The last wrong read began at most 0.55 ms after the write, and in ten runs there was none.
One run without the watch gave 311 ms, which was the scrub of a nearly empty table of 64 MiB.

Taking every close after an open for writing for a write would catch a mapped store once its program ends. It was not built, since `touch` would then reload a table.
