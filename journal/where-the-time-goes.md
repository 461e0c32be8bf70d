# Where the time goes

## The questions

The full size last ran on 0.4.0, with a sixteenth of the reads. One machine cannot hold 65 tables of 30 million keys, so these questions about release 0.8.0 need 65 machines.

1. Do 64 followers, each with its own memory and cores, serve 20 million checked reads a second in all? What rate of writes holds beside them?
2. How long do a start, a load, a lost primary, ten wiped replicas and a cold start of all take, beside the least time that the same machines could need?
3. In each phase, when have half, 90% and all of the machines finished, and why are the last ones last?
4. Until then, what shares of the time go to computing, sending, disks and waiting?
5. Which of the limits are the product's, and which are the network's?

**They served the reads, with room for five times as many. Writes were bound by the network, at about a tenth of the goal.** Rebuilds and cold starts are 3 to 4 times
their limits, and much of that is the product's choice of donors. No answer was wrong, and no write was lost.

## The run

This is release 0.8.0 (`21b4d115`) at the full size: five voters with 8 cores, 60 replicas with 5, and 30 million `trading` keys, which use 13.3 GB. The machines were virtual AMD EPYCs on shared hosts.
They formed the binary tree of `testing/separate-machines.md`, with its timers, a 100 ms bound, TLS, sleeping threads and no checkpoints. The seed was 6101. Each figure is from one run.

After the load, one writer offered 120,000 writes a second for 275 s, and each plain replica had a reader that offered 334,000 reads. I killed the primary after 58 s, and wiped ten replicas after 98 s.

The limits come from timing the same machines without Tidecast:

| Part | Without Tidecast |
|---|---|
| Bare 9,000-byte broadcasts through the tree, for 3 s at each rate | None was lost at 40 or **55 MB/s**. At 70, machines lost up to 4%. Three lost 1.5% even at 30. |
| One TCP stream from every machine at once | **178 MB/s** at the median machine, and 107 to 258 in all |
| A round trip on one link | About 2 ms. The deepest replica is ten links from the first primary. |
| A voter's disk | Reads at 2.3 to 4.9 GB/s, and writes at 1.6 to 3.4. A small synced write takes 0.3 to 0.4 ms. |

## The table

| Phase | Half | 90% | Last | Limit | Last ÷ limit | How the limit is counted | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start, on fresh machines | 13 s | 16 s | 31 s | 2.3 s | 14 | The fastest that any machine made its table of 16.6 GB. The true limit is lower. | The same machine as in the next row. The hosts seem to supply memory at its first use. |
| Start, again | 6.7 s | 7.6 s | 17 s | 2.3 s | 7.5 | The same | Over half waited for the fifth voter. The last one's host withheld 2.4 of its 5 cores. |
| Load | 385 s | 385 s | 385 s | 228 s | 1.7 | 12.5 GB of log at 55 MB/s | There is no tail, since the pace keeps all together. |
| Steady load: lag of the typical write | 7 to 22 ms | 9 to 26 ms | 13 to 32 ms | 10 ms | 1.3 to 3.2 | Ten links, one way. The cells are each follower's own bounds. | Not traced |
| Steady load: lag of the slowest 1% | 33 to 51 ms | 44 to 65 ms | 147 to 172 ms | 46 ms | 3.2 to 3.7 | Those links, and the 36 ms more that bare frames took at p99 on the worst machine, at 20 MB/s | Not traced |
| Lost primary: the next epoch opens | | | 36 ms | 24 ms | 1.5 | Three round trips over four links, from the death notice | |
| Lost primary: time refused | 0.3 ms | 37 ms | 54 ms | 0 | | The election is shorter than the bound. | The last seven are all leaves of the tree. |
| Lost primary: it serves again | | | 9.6 s | 4.1 s | 2.3 | 19 GB of log files at its disk's 4.6 GB/s | |
| Lost primary: the writer resumes | | | 9.6 s | 0.05 s | 200 | The election, and a new connection | It waited for the restarted node: [see below](#what-stands-in-the-way). |
| Ten wiped replicas | 91 s | 154 s | 155 s | 51 s | 3.0 | 12.65 GB at the fastest stream seen, 271 MB/s, less the broadcast's 24 | The last four shared two donors, whose hosts withheld 1.5 and 2 of their 5 cores. |
| Cold start of all, with one voter's disk lost | 256 s | 294 s | 310 s | 80 s | 3.9 | 22 GB of log at 2.3 GB/s, and then 12.65 GB passed along a chain at 178 MB/s | They got a donor only in the third round, after 185 to 218 s. |

| Rate | Held | Refused | Limit | Limit ÷ held |
|---|---|---|---|---|
| Writes, in the 50 s before any fault | 111,000 of 120,000 | 0.85% | 275,000, which is 55 MB/s at 200 bytes a write | 2.5 |
| Writes, in the calmest 65 s | 120,000 | 0.009%, without the wiped ten | The same | 2.3 |
| Writes to a table of a million keys, 170,000 offered for 25 s | 170,000 | 0.36% | The same | 1.6 |
| The same, with 400,000 offered for 20 s | 192,000 | 0.28% | The same | 1.4 |
| Reads, in the 50 s before any fault | 19.9 of 20.04 million | 0.85% | Not reached | |
| Reads with no writes, on four threads of each replica, for 12 s | **105.7 million**, or 1.1 to 2.5 million each | 0 | Those threads were 96% busy. | |

So no rate of writes held for a whole run with under 0.1% refused. I tried none below 120,000. Tables also refused for 1.0% of the load, and the other 50 replicas refused 0.3% of reads during the rebuilds.

| A single request | Typical | Slowest 1% |
|---|---|---|
| A read, inside the call, at the median replica | 1.2 µs | 4.6 µs |
| The same, from when it was due, with readers that sleep | 35 µs | 8.3 ms |
| An acknowledgement, in each 5 s of the calmest 65 | 19 to 27 ms | 31 to 272 ms |
| An acknowledgement, over the whole run. Writes queued at the writer. | 3.0 s | 13 s |

## What the machines did

Each machine sampled its threads' `schedstat` and `stat`, `/proc/stat`, `/proc/diskstats`, `/proc/net/dev` and `INFO` once a second. Figures are percentages of one thread's time, up to the 90%, and means over the machines in a role.
*Kernel* is the thread's system time, which includes its sending and receiving. *Computing* includes the polling that a thread does before it sleeps. *Disk* is the time that the log's thread waited for it.

| Phase | Thread | Computing | Kernel | Disk | Waiting | For what |
|---|---|---|---|---|---|---|
| Load | Primary's node | 16 | 19 | | 65 | The replicas' pace held writes for 80% of the time, and the standbys for 1%. It sent 38 MB/s. |
| | Primary's clients | 26 | 26 | | 48 | The same |
| | Primary's log | 2 | 13 | 63 | 22 | Records. It synced 1,850 times a second, and the device was busy for 28%. |
| | Standby's node | 11 | 6 | | 83 | Frames |
| | Standby's log | 2 | 9 | 50 | 39 | Records |
| | Replica's node | 7 | 2 | | 91 | Frames |
| Steady load | Primary's node | 24 | 14 | | 62 | The pace for 69%, and the standbys for 4%. It sent 24 MB/s. |
| | Primary's clients | 37 | 20 | | 43 | The same |
| | Primary's log | 2 | 12 | 67 | 19 | Records |
| | Standby's node | 13 | 5 | | 82 | Frames |
| | Standby's log | 2 | 7 | 38 | 53 | Records |
| | Replica's node | 9 | 2 | | 89 | Frames, and a core for 2% |
| | Each of a replica's two readers | 60 | 18 | | 22 | Its schedule, and a core for 5% |
| Lost primary, over the next second | New primary's node | 3 | 4 | | 93 | The writer. The election itself is too short for these samples. |
| | Replica's node | 2 in all | | | 98 | Frames |
| Ten wiped | Primary's node | 29 | 17 | | 54 | The pace for 43% |
| | Standby's node | 13 | 6 | | 81 | Frames |
| | Wiped replica's node | 25 | 8 | | 67 | Its donor, and a core for 6%. It received 161 MB/s. |
| | Each of a donor's two threads | 5 | 5 | | 90 | Its socket, and a core for 15%. A donor sent 250 MB/s. |
| Cold start | Replica's node, while it received | 21 | 9 | | 70 | Its donor. It received 173 MB/s. |

- **A start** kept 3.3 of a replica's 5 cores busy the first time, and 2.1 the second, mostly in the kernel. I take that to be the clearing of the table's pages, but those threads are missing from my samples.
- **A cold start's 294 s** went, at the average replica, 18% to waiting for the election, **39% to waiting for a donor**, and 25% to receiving. It had its table for the last 18%.
- **A voter's replay** used 5.1 to 6.1 of its 8 cores, and 41 to 67% of that in the kernel. Its disk was busy for 60% at most.
- **The scrub** took 25 to 29% of a core on each node under steady load. On a replica that is two and a half times what its node thread took.
- **The primary's disk took 90 MB/s for 32.5 MB/s of log.** Segments are zeroed ahead, and each sync is padded. Its 13.8 GB of records took 19.1 GB of files, which a replay must read.

## One machine, where the network does not hide the product

These labs ran on a 32-core EPYC of family 25, with the 1 ms bound and disks in memory. Six nodes had 10.3 million keys, which is about the most that 128 GiB holds that way. A cell lists three runs of up to 5 s.
The rows marked † ran on a second, busier host, which withheld 0.3 to 2.4% of the time.

| Lab | Job | Result | Limit |
|---|---|---|---|
| Six nodes | Load | 10.9, 10.0 and 9.6 s | |
| | Top rate | 1.19, 1.44 and 1.63 million writes a second, with **0.96, 16 and 3.0% of reads refused** | 1.7 to 2.3 million, if the plain replica's thread were always busy. About 5 million for a bare follower, which opens frames and makes the same stores in 200 ns a write on a million keys. |
| | 1.5 million offered to a tenth of the keys, while checkpoints run on disks of 14 GiB | 1.25, 0.70 and 0.61 million. A checkpoint held the log for 25, 63 and 75% of the time. | The offer |
| | 1 million offered, with no checkpoint † | 1.00, 0.88 and 0.89 million, with 0.02, 5.6 and 3.8% refused. In the first, `apply_to_serve` was 53 / 229 µs and an acknowledgement 0.8 / 3.4 ms, as p50 / p99. | The offer |
| | A wiped replica † | 6.4, 7.0 and 7.8 s | |
| | A cold start of all † | 15.6, 19.7 and 19.9 s | |
| 65 nodes, a million keys | Top rate | 0.22, 0.21 and 0.23 million. The pace held writes for 75%. | The cores: a replica takes 1,000 ns a write, and its port of the switch about 900. |
| | 20 million reads offered, beside 100,000 writes | 4.1, 4.9 and 4.5 million | The cores |
| | A killed primary †, median of three tries | All served after 434, 50 and 15 ms. The first run also had four needless elections. | |

At the six nodes' top rate, writes waited for the pace for 59 to 68% of the time, and for the primary's table for 29 to 36%. No stage was full:

| Stage | ns a write | Busy, % |
|---|---|---|
| Three client threads together | 1,369 to 1,586 | 63 to 74 |
| First sequencer | 426 to 493 | 59 to 70 |
| Primary's node | 324 to 499 | 53 to 59 |
| Log | 151 to 194 | 23 to 25 |
| Standby's node, and its applier | 366 to 440, and 369 to 487 | 52 to 60, and 58 to 62 |
| Plain replica | 437 to 586 | 70 to 71 |

## What stands in the way

1. **Snapshots spread in rounds.** A node can give one only when it has all of it, and gives two at most. In the cold start, 5 replicas began after 54 s, 18 after 116 to 149 s, and 37 after 183 to 218 s.
   A transfer took 75 s at the median. Passing blocks on as they arrive, or one broadcast for all, would leave one round.
2. **Donors are chosen by number, and kept.** Ten wiped replicas got five donors while 45 other replicas gave nothing. Three donors sent 307 to 392 MB/s, and their six replicas served within 91 s. Two sent 120 and 134 MB/s, and their four took 141 to 155 s.
   One replica for each donor, and a way to leave a slow one, should bring this within twice the limit.
3. **A cold start waits for the slowest voter, twice.** Four voters replayed in 16, 20, 24 and 53 s, and the last one's host withheld 1.8 of its 8 cores. The epoch then opened only after 134 s, when the empty voter had its snapshot.
   The election rules need both waits. But that voter's donor gave to a replica too, and the primary gave nothing.
4. **A restarting voter takes connections before it can answer.** The benchmark asks the voters in turn, and waited 2 s for that one, once for each of its connections, on one thread. So no write arrived for 9 s, although the new primary was ready after 36 ms.
   The benchmark gives up after 10 s without a primary. I did not try the client libraries.
5. **The pace falls far, and rises slowly.** Before any fault it swung between 1 and 50 MB/s, and once took 6 s to get from 1 to 25. Over the load its median was 31 MB/s, on links that carry 55.
   In the two slowest spells, hosts withheld about a core from each of two machines near the tree's root, against a third of a core at most in the calm. So I think that the network began each fall. I cannot say how much of the depth is the controller's.
6. **On one machine, a large table refuses reads at its top rate,** and its checkpoints can halve the rate of writes. The slowest 1% of writes showed on a follower after up to 1.8 s. I think that this is the lone plain replica, which cannot set the pace by itself, but I did not look at each node.

## On the way to 0.9.0

The [wide cipher](wide-cipher.md), [sealers](sealing-threads.md), [lighter first sequencer](first-sequencer-thread.md), [binary requests](binary-requests.md) and [faster checkpoints](checkpoints.md) were timed together: `b41821c` against `83cdf85`, in turns, on a 32-core EPYC whose host withheld at most 0.16%.
Both were flooded with `trading` writes, and no answer was wrong. A cell lists three runs, each as ns a write and the busy share in %. A stage that is far from full shows more than its true cost.

**Eight real replicas** had default settings, a million keys and disks in memory, for 5 s. The median gained 15%.

| | Before | After | Floor, ns |
|---|---|---|---|
| Million writes a second | 1.32, 1.13, 1.20 | **1.38, 1.36, 1.53** | |
| Reads refused, % | 0.039, 0.013, 0.096 | 0.100, 0.042, 0.043 | |
| Client threads together | 1,842 (61), 2,040 (58), 2,044 (61) | 1,555 (54), 1,452 (49), 1,383 (53) | 280, a skeleton with no kernel |
| The one sequencer | 584 (77), 860 (97), 759 (91) | 518 (72), 642 (87), 539 (83) | 65, evaluating alone |
| Primary's node | 586 (78), 634 (72), 717 (86) | 602 (83), 575 (78), 439 (67) | 50 to copy and sum, and 100 to send |
| Busiest standby | 725 (96), 877 (99), 735 (88) | **642 (89), 700 (95), 596 (91)** | 200, a bare follower |
| Busiest plain replica | 506 (67), 618 (70), 615 (74) | 509 (70), 562 (76), 571 (88) | The same |
| Taking frames in, within those | 130, 177, 166 | 88, 107, 85 | |
| Log | 193 (26), 222 (25), 206 (25) | 186 (26), 188 (26), 171 (26) | |
| Waited for the table / for the replicas, % | 50 / 48, 91 / 9, 78 / 20 | 49 / 49, 67 / 32, 52 / 46 | |

The standby's one thread is now the limit in every run, at three times the floor, and the sequencer is close behind.

**One primary among stand-ins** had 30 million keys and its folder on a tmpfs, for 10 s. It had five sequencers, so the closer did not run. **Checkpoints set these rates, so they show no gain or loss of the other changes.**

| | Before | After | Floor, ns |
|---|---|---|---|
| Million writes a second | 1.31, 0.33, 0.46 | 1.43, 0.68, 0.46 | |
| A log waited for a checkpoint, % | 0, 89, 96 | **40, 75, 86** | |
| Reads refused, % | 0.060, 0.064, 0.025 | 0, 0.020, 0.478 | |
| The average follower would refuse, % | 0.022, 0.016, 0.040 | 0.240, 0.042, 0.215 | |
| Four client threads together | 1,430 (47), 1,828 (15), 1,693 (20) | 1,179 (42), 1,349 (23), 1,314 (15) | 280 |
| First sequencer | 450 (59), 470 (15), 488 (23) | 333 (48), 402 (28), 344 (16) | 65 |
| Primary's node | 488 (64), 808 (26), 758 (35) | 392 (56), 550 (38), 618 (28) | 50 |
| Sealer | | 129 (18), 174 (12), 98 (4) | |
| Sender | Not reported | 160 (23), 158 (11), 180 (8) | 100 to 125 |
| Stand-in standby | 395 (52), 706 (23), 582 (27) | 306 (44), 409 (28), 467 (21) | |
| The replica's busiest applier | 269 (35), 281 (9), 281 (13) | 234 (33), 202 (14), 244 (11) | |
| Log | 760 (100), 237 (8), 151 (7) | 339 (48), 219 (15), 144 (7) | |
| Busiest thread of the switch | 545 (72), 895 (29), 801 (37) | 418 (60), 571 (39), 665 (30) | |

The one run with no such wait was held by a log's thread, whose syncs took 7.5 ms. The new code's followers refused more in two runs of three, and I did not find why.

**With the primary's checkpoints out of the way,** `b41821c` and `0de6c41` ran in turns on that layout. The last column has a tenth of the keys, and five checkpoints in each run, for which no log reported a wait.

| | 30 million keys, before | After | 3 million keys, after |
|---|---|---|---|
| Million writes a second | 1.62, 1.85, 2.30 | **1.51, 2.41, 2.48** | **2.67, 2.79, 2.64** |
| The average follower would refuse, % | 0.09, 0.08, 0.29 | 0.39, 0.12, 0.28 | 0.29, 1.03, 0.47 |
| Four client threads together | 1,504 (61), 1,398 (64), 1,328 (76) | 1,183 (44), 1,233 (74), 1,298 (80) | 1,277 (85), 1,117 (78), 1,079 (71) |
| First sequencer | 422 (68), 386 (71), 372 (86) | 329 (50), 321 (77), 374 (93) | 313 (84), 327 (91), 341 (90) |
| Primary's node | 403 (65), 401 (74), 352 (81) | 378 (57), 301 (72), 313 (78) | 297 (79), 294 (82), 280 (74) |
| Sender | Not reported | 161 (24), 178 (43), 178 (44) | 170 (46), 167 (47), 144 (38) |
| Stand-in standby | 349 (56), 334 (62), 322 (74) | 331 (50), 270 (65), 249 (62) | 260 (70), 240 (67), 275 (73) |
| Log | 615 (100), 518 (96), 355 (82) | 663 (100), 299 (72), 223 (55) | 228 (61), 203 (56), 198 (52) |
| Busiest thread of the switch | 474 (77), 418 (77), 382 (88) | 434 (65), 353 (85), 390 (97) | 362 (97), 348 (97), 360 (95) |

The log's thread held three of the six large runs, probably because a tmpfs must be given fresh memory. So they show only a small gain, or none. **Three million is not reached.**
The next limits are the lab's switch, of whose three threads one feeds two standbys, then the first sequencer, and then the node's thread and the client threads.

[The fair measure](fair-measure.md#with-the-primarys-folder-in-memory) says what to try next.

## What these machines could not show

They say nothing of a 50 µs lag, the 1 ms bound, or 1.5 million writes a second, which need 300 MB/s. Their hosts withheld a quarter of a core from the average replica, and the tunnels ran on the same cores.
They ran no checkpoint, no spinning threads and no sequencer or applier threads. The primary was lost as a process, with a death notice, and not as a machine. The standbys had no readers.

## The checks, and my mistakes

Readers checked every byte and the order of what they read, but they see no acknowledgements, so they did not check staleness. The writer compared all keys with a replay after 32 million writes, and all 65 hashes were equal.
After the cold start, the four voters with a log began at that last write. All 65 hashes were equal again, the count and size of the keys were as before, and 160 million more reads were right.
I did not compare every key again. The two hashes cannot be compared, since an election by all five changes even an empty table's.

- **I filled a voter's disk.** A voter holds room for a checkpoint even if it never takes one, so this size needs about 28 GB before any later write, and the disks had 25. I put each folder on a thin volume, and counted too little for padded syncs.
  The first primary's volume ran out in the run's last seconds. That voter stopped confirming, and said why. I emptied it, which is why the cold start has a lost disk.
- **I first tried the cold start with four voters.** They elected nobody, as the manual says. I stopped all, and began again with five.
- The nodes were not allowed to raise their limit on locked memory, and ran without that.
- In the rehearsal on six machines, I timed a reader's start by giving it 30 million keys on a table of one million. It reported 46 wrong answers, as it should for keys that were never loaded.
- One run of the six-node lab reached my limit of 100 s during a last cold start, having taken 35 s to start on fresh memory. I left out that series' restarts, which I had timed from the wrong moment.
