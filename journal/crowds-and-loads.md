# Crowds, donors and loads

## The problem

In 0.8.0, a probe on five shared cores and [the run on 65 machines](where-the-time-goes.md#what-stands-in-the-way) showed four limits.

| What was seen | Cause |
|---|---|
| One replica that was paused for 3 s served after 0.08 to 0.13 s, and six after 0.6 to 0.9 s, on idle links. | Any three counted as a crowd, and waited for repairs whose rate starts low. |
| A snapshot took 0.48 µs a key, or 1.7 with two patterns, where a copy takes 0.12. | One thread scanned and sent it. One received, checked and put it, and built the groups. |
| Ten wiped replicas got five donors while 45 gave nothing. The four on slow donors took 141 to 155 s, and the rest 91. | Donors were chosen by number, and kept. |
| In a cold start, the epoch waited for a voter whose donor also gave to a replica. | The same |

## A crowd is those that transfers do not serve

Whether links have room is not known until something fills them. So up to sixteen replicas start transfers, and each says whether its own serves it: it does unless the replica mostly waits for it, gets less than repairs could bring, and has far to go.
Only those that are not served count towards a crowd. A link that is already known to be narrow counts at once.

**The first version slowed writers.** Three transfers filled their 10 MB/s links' queues before the primary had heard of it, and the replicas then reported what TCP had left of those links. In the simulator, writers got 0.18 of a link in place of their 0.5.
So while many fetch, each stops its transfer by itself as soon as a queue stands.

That rule then fired on crowded cores, where frames are late after every stall. The queue must now stand for half of `staleness`. Where the cores are so short that the transfers really are slow, a crowd still falls back to repairs, and is no quicker than before.

A crowd behind a full link whose gap the primary no longer holds needs a transfer for each member in any case, and [twelve logs on one link collapse](bugs/K1861-crowd-loses-ground.md). Each now takes a snapshot if that is smaller. That does not help a large table.

## Donors

A report counts a donor's free places, and idle donors are named first. One that gives to a voter has none left.

A lone replica cannot tell a slow donor from a slow link, and a trial of another donor would be a guess. So the primary compares each snapshot's rate with the others' median. It needs at least one other snapshot of over half a second in its epoch.
At first only the last half second counted, and in the simulator one empty span cost a replica all that it had loaded. Its rate since the start now counts if that is higher.

## A load on several threads

| Design | Verdict |
|---|---|
| Several connections, each with a part of the heap | Not built. Every block would need its place in the log, and the format would change. |
| The loader on a thread of its own, fed by the node's | Not built. The node's thread changes the table's secret and reads its totals at any time. |
| The node's thread and helpers take short tasks from one list, and receiving has a thread | **Taken.** The table has one owner between two lists, and the stream is unchanged. |

Entries may pass the records that came between them, as they already did in a checkpoint. So a megabyte of blocks is checked and put at once, and its records follow.

[An earlier helper](returning-replica.md#what-was-tried) made catching up several times slower on busy cores, since each round waited for it. Here the node's thread takes any task that is not begun. It also keeps an account of the time that help has saved and cost, and works alone while that is overdrawn.
The first rule rested after any wait of over 1 ms, and on five busy cores the helpers then did a tenth of the work.

Nothing starts for a snapshot of under 8 MiB. On a busy Xeon, a gigabyte cost the donor 0.5 s to scan and 0.8 s to send, and the joining node 0.6 s to receive and about 1.4 s to load. That is why the donor has two threads, and the loader the rest.

## Against the targets

`benchmarks/crowds` ran on a quiet 32-core EPYC, before and after in turn. Time ran out after two turns of the three. Cells are seconds until all serve, and no answer was wrong.

| Case | Before | After | Target |
|---|---|---|---|
| One paused for 3 s, at 300,000 writes a second | 1.03, 1.22 | 1.04, 1.10 | |
| Six paused | 0.96, 0.90 | 1.13, 1.06 | Twice one's: met, but it was before too. |
| One of 32 wiped, with a million keys | 1.9, 1.6 | 1.9, 2.1 | |
| Sixteen wiped | 8.3, 8.2 | 5.3, 12.0 | Twice one's: **missed** |
| Of which starting the processes | 3.5, 3.4 | 3.6, 3.1 | |
| All 32 wiped | 12.0, 14.8 | 12.8, 10.7 | |
| 30 million keys on four cores, at 500,000 writes a second, three wipes in one lab | The run did not end in its 170 s. | 14.7, 14.7, 14.5 | 5: **missed** |
| Of which the snapshot | | 12.4, 12.4, 12.1 | |
| 3 million keys with three patterns, likewise | The run did not end in its 45 s. | 3.5, 3.2, 3.5 | |

**These runs show no gain in time.** Six replicas now fetch the log, where they took repairs, but on this machine repairs were as quick. The sixfold time of the probe was not reproduced here.
The large snapshot ran at about 1 GB/s. Which of its threads, or the lab's TCP path, set that rate was not profiled, so its floor is not known. Its start used all of the lab's cores.
In the lab of 37 nodes, the transfers share their cores with polling nodes, so it cannot show what separate machines would gain from idle donors. The run of 12.0 s was not traced.

## Not built

- **Groups after reads resume.** The load's threads build them before it ends. Building them later needs either turns of the node's thread that fit in the 1 ms bound, or a background thread that holds a tree's lock while writes wait for it.
- **One stream for a crowd.** More empty replicas than donors still fill in rounds.

## A replica that never served

In `benchmarks/feed.py starts`, a replica once did not serve after a load of 30 million keys. By reading, that lab's only plain replica cannot pace the load, and its stand-ins give no snapshots, so it had no donor once it was out of their logs. The lab now has two replicas. It was not run again at that size.
