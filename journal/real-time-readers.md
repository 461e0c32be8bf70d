# Local readers in real-time programs

## The problem

A gateway's thread is often pinned, runs under `SCHED_FIFO`, never sleeps, and has called `mlockall`. The local reader assumed none of that. Its own thread never ran ([K1844](bugs/K1844-real-time-reader-holds-a-dead-table.md)), and a read did the work of following a restart ([K1845](bugs/K1845-read-blocks-for-a-restart.md)).

[A probe](../experiments/gateway-through-a-restart) is such a program. It reads one key with no patience, while its node, with `memory` at 1 GiB, stops cleanly and starts again. It had one core, and a lab of six nodes had another, on a host that was busy with builds. Old and new ran in turn.

| | Before | After |
|---|---|---|
| The longest read | 747, 918 and 1,380 ms | 0.29, 0.08 and 5.2 ms |
| Opening the reader | 53, 54 and 103 ms | 4.8, 5.0 and 7.2 ms |
| The table still mapped, 3 s after the stop | All 1,278 MiB | None |

The read of 5.2 ms slept once. I think that it met a page fault while the library's thread, which shared the lab's core, held the lock of the address space. I did not trace it. The three changes below were timed only together.

## Who unmaps and maps

| Option | Verdict |
|---|---|
| A refused read lets go by itself | It needs no thread. But the last process to unmap a table frees all of its memory in that call, on the trading core, and a program that does not read lets go of nothing. Not built. |
| The read asks the node, and looks for the answer in later reads | Nothing waits. But an answer that lies in the socket holds the table's pieces, so a program that stops reading holds a dead table. A rare reader would also be refused once after each restart. Not built. |
| One thread for each file does both | Chosen. A read takes the newest table with a `try_lock`, and the thread drops the old ones. |

The thread first empties the page tables in steps of 8 MiB. Unmapping a full table at once would hold up the page faults of the program's other threads.

## Where the thread runs

It has the ordinary policy, so that freeing a table never keeps a real-time thread from its core. A creator that is pinned gives it the other cores that the process began with, which respects `taskset`. Only a real-time creator with no such cores looks further, and leaves out isolated cores, since the kernel would never move the thread off one.

With no other core at all, the thread runs only when the reader sleeps, or the kernel throttles it. So a refused real-time read then sleeps for a tenth of the time. A higher priority for the thread was not tried: it would stop trading for as long as the freeing takes.

## Locked memory

After `mlockall(MCL_FUTURE)`, `mmap` faults a mapping in whole, and fails if it exceeds `RLIMIT_MEMLOCK`. A mapping with `PROT_NONE` escapes the first but not the second. So the library maps one page, unlocks it, and grows it into place with `mremap`, which keeps it unlocked.

Nothing that I found stops a later `mlockall(MCL_CURRENT)` from faulting in the table. The guide says to lock first, or to use `MCL_ONFAULT`.

A process that is stopped still holds a dead table ([K1020](bugs/K1020-stopped-reader-holds-a-table.md)).
