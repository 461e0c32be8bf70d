# Catch-up that does not cascade

## The problem

With 16 replicas under whole-record writes at full rate, three were paused for 300 ms and one was wiped. A paused one refused for 20 s, four
untouched replicas dropped out, and none came back until the writes stopped. The logs said "the snapshot fell 256 MiB behind the writes". Sixty
replicas that were cut off for 1 s took 13 s, and sixty empty ones 88 s. A backup to a slow destination failed after writing seven times the table.

There were two causes. A donor's node thread copied every record for each snapshot that it gave, into a queue whose new pages it had to fault in. And
the log came from a standby's disk.

## Leaving the writes out

The joining node hears the broadcast anyway. Checkpoints already used a stream that says "so many bytes of log belong here", so transfers now use that
too, and the joiner supplies the bytes. The other choices were reasoned about and not built:

| Option | Why not |
|---|---|
| Apply live records at once, and let each entry's version decide | A patch to a key that has not arrived is lost, and its entry may be older. |
| Splice on the fetcher's thread | Sixty joiners would replay the same writes on the few background cores, so the cost would still grow with the write rate. |
| Keep the old path for voters | Two protocols, and a voter's donor would still copy. |
| One scan, broadcast to all | It needs a second reliable multicast with its own flow control, and every healthy replica would receive it. It remains the way to fill sixty at once on few cores. |

What made it tractable: safety does not depend on where the records come from. The end block names the donor's point and hash, and the joiner's replay
must reach both. Epochs then matter only in that the start must be in the primary's history. A voter needs its old log for elections until the new
checkpoint is synced, so it receives into a second log.

The snapshot gate (rate rules, failure ranks, turns) and the log's laps went, since a snapshot now ends however slowly it moves.

Wrong guesses, all caught by the simulator:

- I called a gap stuck after one probe period. On slow links a crowd's first gap stands longer than that, and all then started transfers and never
  recovered. It is now `transfer_idle`.
- I measured lost ground from the commit mark, which is forgotten when a snapshot ends. The next frame looked like a jump, and the node loaded a second snapshot.

## The log from memory

With the writes out of snapshots, a paused replica was still slow. All runs use `tidecast bench --event pause --workload records` with 16 replicas and 1 million keys.

| Log from | Writes held | Serves again after, each trial |
|---|---|---|
| The standby's disk | 0.9 to 1.0 million/s | 7,047 and 2,854 ms, both by giving up and loading a snapshot |
| Its memory | 0.6 million/s | 359, 282 and 202 ms |

Both rows are from a busy shared machine, at the most that it held just then, so the rates differ. Five voters wrote about 450 MB/s each to one disk, and a
reader got less than that. A voter's ring now holds half a table's worth of log. The primary's does too, so a crowd is repaired by broadcast after a longer absence.

## Which thread receives

`benchmarks/catch-up EVENT records 700000 16 --repeat 3`, one lab each on a quiet 32-core VM. Neither build held the offer, so these are at the highest
rate, 0.43 to 0.59 million writes a second. No other replica needed a catch-up in any of them.

| Receiver | `pause`, ms | `rejoin`: the snapshot of 0.43 GB, ms |
|---|---|---|
| A background thread (`experiments/fetcher-thread.patch`) | 12,544, 5,227 and 49 | 3,863, 1,647 and 1,822 |
| **The node's own** | 310, 2,755 and 24 | 2,426, 792 and 756 |

The trials under 50 ms presumably fell in a stall of the writes. I expected the second thread to be faster for one transfer. It shares its cores with the
donor and five checkpoints, while the node's own core is free.

## Against the targets

The same machine and build, one lab each. Lags are `apply_to_serve` of the other replicas, p50 / p99 in µs.

| `benchmarks/catch-up ...` | Target | All serve after, ms | Others' lag, calm and during |
|---|---|---|---|
| `pause trading 750000 16` | 300 | 548, 539 and 2,998 | 13 / 78 and 13 / 83 |
| `pause trading 300000 64 --keys 300000` | 300 | 502, 286 and 453 | 150 / 426 and 147 / 438 |
| `cut-off trading 300000 64 --keys 500000` | 2,000 | 3,468, 5,368 and 3,953 | |
| `rejoin-all trading 300000 64 --repeat 2` | 10,000 | No figure: the lab, its loading and two trials did not end within 55 s | |
| `cut-off records 150000 64 --keys 300000` | No cascade | Failed: the primary changed | |

**Only the others' lag meets its target.** The 64-replica labs held about 0.28 million writes a second, so those rows are at the highest rate and not at half of it,
and a replica has little time to spare. The trials of about 3 s were not traced. They may coincide with checkpoints, which share the donors' cores.

In the failed run the replicas started sixty log transfers, which share two cores with the voters' logs. The rewrite had dropped the rule that a running transfer
gives way to the broadcast once the primary says that many are behind. It is back, but that run has not been repeated.

## Where the time went

These are from VMs with an EPYC of family 26. A fetching node logged its end, its unapplied and its unsynced bytes every 50 ms.

**The trials of 3 s were a starved donor.** The fetcher had nothing to apply, both sockets' queues were empty, and the stream ran at 100 to
200 MB/s, which is the rate of the log itself. The donor's thread got 13% of a core: the lab's two background cores also held the benchmark's
spinning reader, its auditor, 17 scrubs and five checkpoints. With one core really free, a pause of 300 ms at 750,000 writes a second went from
530 to 790 ms down to 170 to 260. The floor is the pause times R / (A - R), for a write rate R and the rate A at which the replica applies.

I first blamed BBR, and then the socket's lock. `ss` cleared BBR. The lock was real but not the limit: a node that polled an empty socket with
`recv()` made the donor spend a third of its samples on it. The fetcher now asks with `ppoll()` first, which takes no lock.

**The cut-off's figure included the lab's own work.** Healing a partition deletes 65 routing rules, which took 0.3 s before any frame
flowed. The event now drops frames only.

**Sixty empty replicas were starved in the same way.** They need 26 GB, or about 13 core-seconds at the donors. Of two background cores, 65 scrubs
took 89% of one and the donors 25%, so eight snapshots had ended after 30 s. Meanwhile the joiners' twenty cores had little to do.

| Option | Outcome |
|---|---|
| One scan for all of a donor's transfers | Not built. The scan is under a third of a donor's time. Sealing and TCP are for each receiver. |
| One scan, broadcast or relayed from joiner to joiner | Not built. It needs all to start together, and a second reliable stream. On separate machines each donor has a core anyway. |
| No scrub while a table loads | Taken. It frees most of a core for the first round. |
| **A replica that shares its core gives from that core, and yields after each message** | Taken, as `catchup.cores`. Donors double each round, and so now does the time that they have. |

With both, the sixty were loaded after about 12 s on a busy machine. The two were not timed apart.

### Figures

`tidecast bench --event EVENT`, with 100,000 reads a second, one lab for each row. "Refused" is the share between the events, and shows how quiet the host was.

| Event | Replicas, keys | Writes a second | Commit | Refused | Target | All serve after, ms |
|---|---|---|---|---|---|---|
| `pause`, with a free background core | 16, 200,000 | 750,000 `trading` | 5dc1909 | 0.00% | 300 | 182, 170, 259 |
| `pause`, with four writer threads | 16, 1 million | The same | 8ca071c | 0.08% | 300 | 642, 770, 709, 348, 364 |
| The same | | | 4a91a43 | 19% | 300 | 314, 142, 152, 256, 285 |
| `pause`, with two | | | bdebc70 | 4.3% | 300 | 619, 730, 1,074, 1,009, 1,066 |
| `pause` | 64, 1 million | 200,000 | 9e59f5b | 0.7% | 300 | 311, 826, 804 |
| `pause` | 64, 200,000 | 200,000 | bdebc70 | 64% | 300 | 715, 3,193, 769 |
| `cut-off` | 64, 200,000 | 160,000 | 5dc1909 | 0.04% | 2,000 | 1,039, the worse of two |
| `cut-off` | 64, 200,000 | 200,000 | bdebc70 | 69% | 2,000 | 1,674, 2,914, 3,094 |
| `rejoin-all` | 64, 1 million | 200,000 | bdebc70 | 78% | 10,000 | 19,340 |
| `rejoin` | 16, 1 million | `records`, overloaded: 730,000 | 8ca071c | 0.3% | No cascade | 2,544, 1,387 |
| `pause` of three | 16, 1 million | The same: 680,000 | bdebc70 | 0.9% | No cascade | 450, 309 |
| `cut-off` | 16, 1 million | The same: 630,000 | bdebc70 | 1.0% | No cascade | **16,839. Two standbys fell behind, and the primary gave way.** |

A pause meets its target only with a small table and a free core for the donor. The slower rows were not traced. `rejoin-all` has no figure from a quiet host.
The others' `apply_to_serve` p50 / p99 went from 36 / 103 to 36 / 114 µs in the first row, and from 19 / 141 to 30 / 197 in the second.

A backup of 1 million keys, read at 60 MB/s under a log of about 125 MB/s, ended after 10.5 s with 615 MB.

## A crowd behind one slow link

Twelve replicas share a link of 4 MB/s, under 1.8 MB/s of writes, and are paused for 4 s. Once the primary held that much in memory they were repaired by
broadcast, and never came back. They were further behind than their own buffers reach, so each write crossed the link twice, and repairs had half of the
pace: exactly the rate of the writes. With 70% of it, 22 of 23 runs recovered within about 6 s. One did not end within 100 s, left no logs, and did not recur.

After a pause of 12 s the primary no longer holds the bytes, and twelve log transfers share the link. In two runs they gained, but had not finished after
30 s, and writers were held at the floor of the pace meanwhile. Transfers that take turns would do better there.

## Backups

A backup hears no broadcast, and any consistent copy to a slow destination must be held somewhere on the fast side. Keeping old values would cost the node's
thread, and adding the log afterwards makes the file grow with the time taken. So the scan runs ahead of a slow destination into a spool file, just
fast enough to keep records to a fifth of the stream. A lab test reads at half the log's rate, and gets under 1.4 times the table. It was not timed at full size.
