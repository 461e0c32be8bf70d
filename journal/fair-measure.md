# A fair measure

## The problem

Users give each node a machine. Our labs measured how up to 65 nodes share 32 cores, 128 GB and one disk. We knew that this hid the product's own limits from three results:

- With applying made free, 64 replicas still carried only 0.54 to 0.61 million `trading` writes a second, against 0.19 to 0.20 with it. So no design of the table could show 1.5 million there.
- Five real voters of 30 million keys need over 140 GB of disk, so the group `large` had to turn checkpoints off.
- Eight replicas carried 1.0 to 1.2 million, while a primary whose standbys applied nothing carried twice that.

## The prototypes

These were patches to 0.8.0 that put switches into the node. **They checked no answer and ran for at most 3 s**, with all logs in memory, and the large runs finished no checkpoint.
Rates are millions of writes a second on a 32-core EPYC of family 25, and a cell lists three runs. The host disturbed the first.

| One primary's sequencer threads | 1 million keys | 30 million keys |
|---|---|---|
| 1 | 1.19, 1.54, 1.75 | 1.49, 1.53, 1.50 |
| 3 | 1.65, 2.10, 1.95 | |
| 4 | 1.30, 2.06, 2.07 | |
| 4, with no sender | 1.51, 1.82, 2.20 | |
| 6 | 1.83, 2.16, 2.22 | |
| 6, second series | 2.03, 2.27, 2.39 | 2.19, 2.39, 2.39 |
| 8, with the switch full | 2.27, 1.92, 2.26 | |
| 6, on a Xeon | 2.47, 2.46, 1.18 | 2.61, 2.63, 2.36 |

In the second series on 30 million keys, three serial stages filled together: the first sequencer thread at 389 to 436 ns a write, the node thread at 369 to 446, and the sender's kernel time at 354 to 394.
Six client threads took 1,472 to 1,592 in all, and a standby that applied nothing 358 to 389.

| Followers | Applying as 0.8.0 does | Applying nothing |
|---|---|---|
| 8, `trading`, from a primary that decides nothing | 0.89, 1.08, 1.16 | 2.17, 2.24, 2.58 |
| 64, the same, two runs | 0.20, 0.19 | 0.54, 0.61 |
| 64, `fields`, from a real primary | 0.78, 0.96, 0.94 | 2.60, 2.34, 2.00 |

They also showed that a short run reaches only a thirtieth of a heap of 30 million keys, if those are loaded in order. So the benchmark now scatters a `trading` table of over 2^20 keys. That changes the groups `large` and `restarts` too.

## What a stand-in is

It must cost the primary what a follower does, in votes, confirmations, repair requests and flow reports. It must not know a record's contents, since those will change. And the product may hold nothing for it.

| Option | Verdict |
|---|---|
| Switches in the node, as in the prototypes | Rejected. A server would ship with a way to confirm writes that it does not hold. |
| A small program that speaks the protocol | Not built. It would be a second copy of elections, membership, repair and flow control, and would measure that copy. |
| The real `Peer` on a `Host` of its own | Not built. Applying is below the `Host`, inside the peer's log, so this removes nothing. It would also lose `INFO`, by which the benchmark tells whether a stand-in is the limit. |
| Hold the table for ever, as after a stalled applier | Not built. Such a standby never agrees with the primary's hash, so no write settles, and it sends no flow reports. |
| **The real node, linked with five functions wrapped** | Chosen. `testing/stand_in/seams.cpp` is all of it. |

The five make a record's plan empty, accept a small table, refuse to stand, offer no snapshot, and put the node's own hash into each frame's marks. The price is five mangled names. The link fails if one of them goes, so a seam cannot silently lapse that way.
If a call moves into its function's own file, the wrap is lost without a link error, and `test_fair_measure.py` is there to see that.

A stand-in's agreement proves nothing, so every group has one real replica. It compares its hash with the primary's all along, serves the checked reads, and at the end must equal the benchmark's own replay, key by key.

**That replica follows live.** Replaying the log afterwards would give its four cores to the primary, but a minute's log is over 30 GB, on top of two checkpoints, and a replica that is so far behind is given a snapshot, which checks no log.
The cost is that a slow replica slows the primary, so the report's `limit` must be read.

**A real primary feeds `one-replica`.** The plan was a sender that replays a recorded stream with marks and stamps. It was not built, since the benchmark can check a read's number only for writes that it saw acknowledged, and a minute's stream is over 30 GB.
A follower on two cores was expected to be well below today's primary, but the two are close: one applier takes 550 to 580 ns a write. So this group gives only a lower bound. The least of the three rates is still right, but the follower's own needs that sender.

**The crowd of `receivers` still shares cores**, about three stand-ins and their switch thread to each. So its figure is a bound that the lab sets, and real machines should do better.

A wrong guess: a killed primary was expected to lead its stand-ins again after a restart. It was not elected within a minute. The likely cause, which was not traced, is that a new incarnation needs another primary to seat it.

## The search

Each run must load its keys again, since the checks start from known values, so a run on 30 million keys takes minutes. A flood of ten seconds gives the ceiling. The first offer is 90% of it, each miss takes 30% off until a rate holds, and then the gap is halved.
Refusals also come from the host's stalls, so a lower rate can miss where a higher one would have held. The search does not try again, and so errs low.

## The first runs

All are single runs among stand-ins, on a 32-core EPYC of family 25, and no answer was wrong. Rates are millions of writes a second.

**The first layout was wrong.** It gave the real replica the last cores, and on such machines core 31 takes the disk's interrupts. Its reader also shared a core with the checkpoints. The host was busy too, so the gain of mending these is not known by itself.

| First layout | Keys | Seconds | Offered | Answered | Refused | Withheld |
|---|---|---|---|---|---|---|
| `one-primary` | 1 million | 4 | 8, 1.43, 1.00 | 1.59, 1.42, 1.00 | 27, 19, 6.5% | 5% |
| | 30 million | 10, 60 | 8, 1.36 | 1.51, 1.17 | 23, 5.2% | 4.8, 1.5% |
| `one-replica` | 1 million | 4 | 8, 1.37, 0.96 | 1.52, 1.04, 0.96 | 86, 65, 24% | 6 to 14% |
| `receivers` | 1 million | 4 | 8, 0.35, 0.24 | 0.39, 0.28, 0.24 | 24, 27, 0.8% | 5.6, 10, 0.1% |

Commit 0535e2b moved the replica to core 1, and gave two writers' cores to the reader and the switch. These runs had 30 million keys.

| Group | Offered | Answered | Refused | Withheld | Waited for a checkpoint | Busiest stages, in ns a write |
|---|---|---|---|---|---|---|
| `one-primary` | 8, for 10 s | 1.91 | 2.3% | 2.2% | 5% | Sequencer 486 (93%), node 460 (88%), four client threads 1,840 (88%) |
| | 1.72 | 1.23 | 1.1% | 1.2% | 38% | Node 553 (68%) |
| `one-replica` | 0.99 | 0.99 | 5.5% | 0.16% | 9% | The applier 546 (54%) |
| | 0.69 | 0.69 | 0.029% | 0.01% | 0 | The applier 735 (51%) |

Only the last held. A time limit stopped `one-primary` during its next offer, 1.20, and stopped `receivers` at 330 s, before its one run at 0.20 had ended. Whether that was still loading is not known. A run of the other groups takes 145 to 190 s.

What these leave open:

- **Over a minute, checkpoints are the first limit**, which runs of 3 s could not show. The report gives the longest wait of any voter. It should be the primary's, since the others' tables are empty. Whether the disk or the two background cores are too slow was not found.
- At 0.99 the replica was over a second behind at p99, though its applier was only half busy. The burst after the primary's wait for a checkpoint is the likely cause.
- Four client threads filled at about 2.2 million. With [binary requests](binary-requests.md) they should fill at about 3.4. `trading` has at most eight connections, so five to seven threads would be no better, and eight do not fit beside a live replica.

## With the primary's folder in memory

That machine's disk [slows to 550 MB/s](checkpoints.md), which explained the 1.23 million. So `one-primary` ran again with `PRIMARY_DISK=45G DISK_SIZE=4GiB TRIES=0`, and with one of the switch's cores given to a sealer.

**We expected a tmpfs to take checkpoints out of the measure, and it did not.** Floods of 10 s carried 1.43, 0.68 and 0.46 million writes a second, and a log waited for a checkpoint for 40, 75 and 86% of them. Commit `b41821c` carried 1.31, 0.33 and 0.46 on the same layout.
All are below the 1.91 of the real disk, whose flood waited for 5%. [Every stage](where-the-time-goes.md#on-the-way-to-090) of the new code was at most 60% busy.

The cause was [K1700](bugs/K1700-scan-and-log-wait-for-each-other.md): on a disk of under five or six tables, the scan and the log waited for each other. Our other suspects were a stand-in's small disk, the load's own checkpoint, and a full memory.

## A minute with checkpoints

These are single runs on three EPYC machines, with K1700 fixed, and no answer was wrong. A cell gives ns a write, and the busy share in %.

**The lab's switch** stops being the limit once each standby has a thread of it. That core came from the reader. These are floods of 10 s on 3 million keys, on a quiet host, with four to six checkpoints each.

| Layout | Million writes/s | First sequencer | Node | Four client threads | Stand-in | Switch |
|---|---|---|---|---|---|---|
| Three threads of the switch for the voters | 2.42 | 372 (90) | 334 (81) | 1,238 (75) | 298 (72) | **397 (96)** |
| Four threads | 2.71 | **365 (99)** | 354 (96) | 1,146 (78) | 309 (84) | 295 (80) |
| The same again, under a profiler | 3.02 | **312 (94)** | 306 (93) | 1,085 (82) | 297 (90) | 262 (79) |
| Four, and the stand-ins' folders in the tmpfs, with no loop devices | 2.93 | **339 (99)** | 303 (89) | 1,159 (85) | 301 (88) | 280 (82) |
| Four, and a closer in place of the replica's third applier | 2.97 | 282 (84) | 284 (84) | 1,086 (80) | 257 (76) | 239 (71) |

One layout gave 2.71 and 3.02, so only the first step is larger than the noise. The tmpfs was kept because it frees the 0.4 cores of the loop devices' workers.
**The closer took a sixth off the first sequencer,** but the machine has no core for it. With two appliers the replica fell 1.4 s behind, and refused 32% of reads.

The first sequencer's profile has 22% in evaluating, 11% in routing and findings, and 10% in the checksums that a closer takes. The node thread's is flat: copying has 9%, fetching decided batches 6%, and nothing else over 5%.

[Three switches](../experiments/deeper-batches.patch) then ran for 8 s each on a host that withheld up to 1.8%. That was too noisy to choose by, so none was taken.

| Sequencers, appliers | Variant | Million writes/s | First sequencer | Node |
|---|---|---|---|---|
| 6, 2 | None | 2.62 | 359 (94) | 345 (90) |
| 6, 2 | 32 batches may wait for the sequencer, not 16 | 2.29 | 378 (86) | 366 (84) |
| 6, 3 | That, with the sealer's core given to the replica | 2.72 | 348 (95) | 363 (98) |
| 5, 3 | 32 batches | 2.56 | 376 (96) | 370 (95) |
| 5, 3 | 32 batches, and a closer in place of a shard | 2.94 | 336 (99) | 313 (92) |
| 5, 3 | 32 batches, of 16 KiB in place of 8 | 2.75 | 360 (99) | 324 (89) |
| 6, 2 | 48 batches of 16 KiB | 3.20 | 305 (98) | 264 (84) |

Larger batches and a closer among five are the ones to time again. The replica refused 1.7 to 31% of reads in these floods.

They were timed again at `fe33682`, in turns on a quiet EPYC. The variant has 48 batches of 16 KiB. Cells are three runs, in million writes a second, and no answer was wrong.

| Case | Today | The variant | With a closer among five |
|---|---|---|---|
| `one-primary`, 3 million keys, floods of 7 s | 0.48, 1.89, 2.98, 2.99, 3.00, 3.21 | 3.47, 3.26, 3.52 | 3.14, 3.62, 3.55 |
| `eight`, the first flood | 1.35, 1.51, 1.33 | 1.38, 1.62, 1.53 | |
| `one-primary`, 30 million keys, 3 million offered for 60 s | Timed out, 2.82, 2.95 | 2.86, 3.00, 2.90 | |
| Reads refused in those, % | No figure, 0.55, 6.6 | 6.8, 0.76, 0.28 | |

The first cell has six runs, and the two slow ones and the one that timed out were their machine's first.
**The variant gains about 14% on the small table, and the large one answers nearly 3 million for a minute with either. No run held,** since each refused over 0.1% of reads.
The variant triples the queue that a kill switch waits behind in a flood, so that wait [was measured next](#larger-batches-and-a-lone-write).

**The long runs** had a quiet host, five sequencers in `one-primary`, and two to four checkpoints each.

| Group, keys, seconds | Offered, answered | Refused, % | First sequencer | Node | Client threads | Busiest applier | Waited for a checkpoint, % |
|---|---|---|---|---|---|---|---|
| `one-primary`, 30 million, 45 | 8, 2.61 | 2.6 | 353 (92) | 324 (84) | 1,187 (77) | 237 (62) | 7, on 45 GB |
| The same, 60 | 2.5, 2.01 | 1.1 | 366 (74) | 379 (76) | 1,206 (60) | 248 (50) | 0, on 64 GB for all five |
| The same, 60 | 2.2, 2.20 | 0.078 | 396 (87) | 389 (86) | 1,569 (86) | 247 (54) | 0 |
| `one-replica`, 30 million, 60 | 1.3, 1.30 | 0.147 | 635 (83) | 630 (82) | 2,495 (81) | 502 (65) | 0 |
| `receivers`, 1 million, 60 | 0.4, 0.40 | 0.006 | 782 (31) | 1,576 (63) | 3,595 (72) | | 0 |

**The search called all of them missed.** It did not yet print why, and now does.

- At 2.2 million, both shares of refusals were within bounds, so it was probably the rate of reads. The reader shares a log's core, and waited for it 43% of the time. On the observer's core it did worse, with half of its reads.
- At 2.5 million, the clients' windows were full for 66% of the run, and a write cost the log 252 ns against 150. It was that machine's first run, and a virtual machine's memory is slow when first touched. That cause was not proven.
- The 7% fell in scans that had to outrun the log, on two background cores that also scrub two large tables. Those were idle for only 17% of the whole run.
- In `receivers` the reader shared a core with the background threads of 66 nodes, and made 80,000 reads a second. It now has its own, which was not timed. A flood carried 0.65 million, with the primary half idle, since the crowd's cores were full.

**The roofline of this measure is about 3 million.** At that rate the primary keeps 12 cores busy, the stand-ins and the switch 9, the replica 4, the load 3, and five logs, the checkpoint and the scrubs over 3. The primary's own three serial stages allow 3.2 to 3.5 million with a closer. Showing that needs a larger machine, or cheaper stand-ins.

A replica that restarts among stand-ins can wait for ever, as [once happened](shared-exports.md). It asks for a snapshot, no stand-in gives one, and the primary gives one only to a voter. Real standbys would.

## Larger batches, and a lone write

These took turns on a quiet EPYC of family 25, with the switches of [the patch](../experiments/deeper-batches.patch), and no answer was wrong. `one-primary` had 3 million keys, a flood of 5 s, and then 1.5 million writes a second for 3 s.
A *lone write* is one of `--idle-writes 500`, on a connection of its own, during the flood. Lags are `send_to_serve` p50 / p99 in µs.

| A batch, and the queue | Million writes/s | A lone write | All writes, at 1.5 million |
|---|---|---|---|
| 8 KiB, and 16 batches or 64 KiB, as before | 1.34, 3.15, 2.30 | 352 / 1,081, 328 / 1,065, 279 / 721 | 180 / 360, 193 / 442, 197 / 406 |
| 16 KiB, and the same queue | 2.60 | 369 / 1,049 | 190 / 352 |
| 8 KiB, and three times the queue | 3.07, 3.37, 2.76 | 565 / 1,147, 614 / 1,343, 606 / 1,278 | 184 / 487, 188 / 381, 180 / 422 |
| **16 KiB, and twice the queue** | **3.26, 3.32, 2.93** | 426 / 999, 356 / 1,163, 385 / 958 | 205 / 504, 182 / 393, 182 / 414 |
| 16 KiB, and three times the queue | 3.20, 3.52, 2.78 | 647 / 1,491, 369 / 1,065, 393 / 778 | 190 / 389, 209 / 397, 203 / 446 |

The 1.34 probably met [untouched memory](#what-refuses-reads-near-3-million), as did a run of 0.35 before it, so neither counts. In the other two turns, twice the queue gained 5 and 27%, and a lone write waited 30 and 110 µs longer at the median.
The queue gives most of the gain, and the larger batch seems to keep the wait short. Three times the queue carries no more than twice.

With one sequencer thread, the larger sizes only cost. These are 8 real replicas with default settings, for 3 s.

| | Million writes/s | A lone write | All writes, at 500,000 |
|---|---|---|---|
| As before | 1.36, 1.31, 1.52 | 291 / 565, 287 / 606, 283 / 745 | 118 / 238, 122 / 260, 105 / 223 |
| 16 KiB, and three times the queue | 1.40, 1.42, 1.48 | 397 / 770, 459 / 1,016, 446 / 885 | 120 / 244, 112 / 270, 104 / 236 |

**So four or more sequencer threads get twice the batch and twice the queue, and fewer keep the old sizes.** Only one and five threads were compared, so the border at four is a judgement.
A lone write was not let past the queue, since the shards have already begun to look up the batches in it.

The kept code then took turns with the old sizes on a host that withheld 1 to 12% of the time. The pairs, old first, carried 2.66 and 3.01, 1.96 and 1.74, and 1.50 and 1.89 million, and a lone write's median was 328 and 520, 414 and 786, and 573 and 614 µs.
Only the first pair lost under 5% of its time.

## What refuses reads near 3 million

These are single runs of `one-primary` on 30 million keys for 60 s, with `PRIMARY_DISK=64G` and three checkpoints each. They had the kept sizes, two EPYC machines of family 25, and no wrong answer.

| Offered, answered | Reads a second, offered and served | Refused, % | The replica would refuse, % | A stand-in would, % | Withheld, % | Busiest applier, ns (%) |
|---|---|---|---|---|---|---|
| 3.0, 2.79 | 100,000, 43,000 | 6.4 | 2.7 | 0.58 to 0.91 | 0.8 | 264 (74) |
| 3.0, 2.50 | 30,000, 26,300 | 12.3 | 11.6 | 4.2 to 6.2 | 3.0 | 276 (69) |
| 2.7, 2.70 | 30,000, 29,750 | 0.82 | 0.81 | 0.01 to 0.06 | 0.0 | 285 (77) |
| **2.4, 2.40** | 30,000, 30,000 | **0.00** | 0.00 | 0.01 to 0.08 | 0.0 | 213 (51) |

**So 2.4 million held, once, with 30,000 reads a second where the group asks for 100,000. Three million has not held.** Every refusal's reason was `silent`. There are four separate causes.

- **The host.** When it withholds time, the stand-ins refuse too, though they apply nothing. Their share is about one to two times the share withheld.
- **The replica's own speed.** At 2.7 million on a quiet host, only the replica refused, in 179 outages of up to 109 ms. They came in clusters, and the worst while writers made up for a wait at 3.0 to 3.3 million.
  Its three appliers end at 3.5 million by their mean cost, which varied by a third between two runs. One plain replica may not slow writers, so it falls behind and refuses, as promised. A fourth applier should help, and the machine has no core for it.
- **The reader's seat.** It shares two cores with five logs, which take about 1.7 of them at this rate. That is the likely reason why it made under half of 100,000 reads, and it fails a run whatever the nodes do.
- **Untouched memory.** Filling a fresh virtual machine's 120 GB with 32 threads took 31 s, and 3 s the second time. That is 125 MB/s a thread, where a log in a tmpfs needs about 500. A run whose machine had not yet used its memory answered 1.49 million of 3.0, with the log at 535 ns a write against 121 to 143.
  That probably explains the slow first runs above too. The four runs in the table came after such a filling.

## The follower on two cores

`one-replica` was offered 2.0 million writes a second on 3 million keys, under `perf`, on a host that withheld 0.6%. The replica could not keep up, and refused 59% of reads.

| Thread | ns a write | Of which |
|---|---|---|
| Applier, 95% busy | 475 | Reaching slots and entries 155, patches 115, puts and removals with their sums 95, decoding 70 |
| Node, 45% busy | 223 | Records' checksums 48, copying 43, the cipher 36 |

So one applier ends at 2.1 million, and **even a perfect split of today's work over two cores ends at 2.9**. Nothing was changed.

| Idea | Why not |
|---|---|
| The node thread decodes for the applier | It would give at most 2.5 million, and every plan would then cross between cores. Not built. |
| A second applier on the node's core | Shares are equal, and each applier decodes everything, so that core would take about 500 ns. Not built. |
| Sum each record once | One sum guards what the node keeps and confirms, and the other what it applies, which may be much later. It would give up a check, on the thread that has time to spare. |
| Fetch the ring before the copy | It was [tried](outside-the-table.md) [twice](rest-of-a-write.md). |

Over half of the applier's time goes to finding and patching entries, which touches five or six lines for each change. Only [another table](heads-and-bodies.md) changes that, and the one that was built gained nothing in a lab.

## Why `receivers` is slow

**It is the lab's cores.** These are single floods of 4 to 10 s, and the host withheld between 0 and 3%.

| Layout | Loss | Million writes/s | Primary's node, % busy | Waited for standbys / replicas, % | Refused, % |
|---|---|---|---|---|---|
| As the group has it | None | 0.56 | 40 | 65 / 30 | 2.1 |
| The same, twice | 0.1% | 0.48, 0.48 | 42, 41 | 69 / 20, 74 / 17 | 5.6, 12 |
| `--log-cores 0` | 0.1% | 0.36 | 48 | 13 / 59 | 1.3 |
| `--voter-workers 2`, which gives each voter a core | 0.1% | 0.57 | 49 | 13 / 83 | 0.03 |
| The same, with 30 plain stand-ins in place of 60 | 0.1% | 1.21 | 90 | 2 / 21 | 1.7 |

Half the crowd on the same 15 cores carries twice as much, and by then the one sequencer thread is the limit. So a receiver and its port of the switch cost about 440 ns a write, and 60 of them would need 79 cores for 3 million.
In the group's own layout, the voters sit among the crowd. On those cores the switch had a third of the samples, and switching between threads and yielding over a quarter. No function of repair or flow control had 0.4%.
The group thus shows that 64 lossy receivers do not upset the protocol, and says little of the rate on real machines. Its layout was left, since the best other one was not clearly faster.

## The targets that are still missed

| Target | Goal | Reached | Roofline | Attempts |
|---|---|---|---|---|
| One primary | 3 million/s, then 4 | 2.4 held, and 2.8 to 3.0 answered for a minute | 3.2 to 3.5, at the first sequencer thread. This measure ends near 3. | [Cipher](wide-cipher.md), [sealers](sealing-threads.md), [first thread](first-sequencer-thread.md), [binary requests](binary-requests.md), larger batches |
| One replica on two cores | 3 million/s | 1.3, with 0.15% refused | 2.1 with one applier, and 2.9 with a perfect split | The cipher, and [three tables](heads-and-bodies.md) |
| 8 real replicas | About 1.8 million/s | 1.3 to 1.5 | 1.4 to 1.7 at a standby's 600 to 700 ns, and 1.6 to 1.9 at the one sequencer | [15% from the changes together](where-the-time-goes.md#on-the-way-to-090), and nothing from the tables or larger batches |
| 64 real replicas, `fields`, without and with reads | 1.5 million/s | Not timed here | 2.0 to 2.6 with applying free, on 32 cores | None beyond those above |
| `apply_to_serve` at p99, 16 replicas | 50 µs | Not timed here | | None |
| `send_to_serve` at 500,000 writes/s | 90 / 200 µs | 105 to 122 / 223 to 260 | About 60 | [Four variants](hops-of-a-write.md#at-500000-writes-a-second), of which none clearly gained |
