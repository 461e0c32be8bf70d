# Fewer confirmations, and a pace that aims at a backlog

**Problem.** With 8 replicas the standbys set the limit, at 100 to 130 ns a write more than a plain replica that applied the same log.
With 64, the [one pace law](flow-control.md#one-law-for-the-pace) held 10 to 25% less than 0.4.0 had.

## Method

On a shared 32-core EPYC virtual machine (family 26), the same build held 1.5 to 2.4 million writes a second from one run to the next. In one profile, eight cores that
applied the same log differed threefold in the time that they took for it. So separate runs could rank nothing.

Instead, each variant was a switch in shared memory (`experiments/switches-in-a-running-lab.patch`). They took turns in random order, for 30 to 100 ms each, through one run of 8 to 22 s
of saturating `trading`. Each node added up its busy time, writes and refusing time for each variant, without the first 8 ms of a turn. Differences of about 3% show in this way.
Compare only within a table. The crowded labs had three replicas to a core, on 25 to 28 cores.

## The profiles

Shares of a saturated standby's core, before the changes:

| Prefetching entries and slots | Decoding | Patches | Puts and removals | Decrypting | The kernel | The rest |
|---|---|---|---|---|---|---|
| 20% | 11% | 14% | 7% | 7% | 13% | 28% |

All of the kernel's share is for sending confirmations, and so is a part of the rest. At 2.5 million writes a second a full frame leaves every 19 µs, whatever the gap, and
four standbys answered each one. Their switch threads and the primary paid for every answer too.

A core with three replicas spent 30% on yields and context switches, 15% in the switch, 17% on prefetching, and about 20% on decoding and applying. Each replica's turn took one frame.

## Each change's own gain

| Change | Where | Before | After |
|---|---|---|---|
| Confirmations at least 30 µs apart, or 60 | 8 replicas, million writes/s | 2.31 | 2.57, 2.68 |
| | ns of a standby, the primary and a switch thread, at 60 | 318, 299, 293 | 276, 260, 250 |
| The same as built, by half of the gap | 8 replicas, million writes/s | 2.34 | 2.62 |
| The pace aims at a wait of 125 µs, not none | 8 replicas | 2.53 | 2.62 |
| The same, with 150 µs | 43 replicas | 0.303 | 0.323 |
| A widest gap of 150 µs, not 100 | 8 replicas | 2.48 | 2.62 |
| | 43 replicas, in two runs | 0.330, 0.303 | 0.360, 0.308 |
| Preparing 12 KiB of log ahead, not 32 | 43 replicas | 0.330, with 1.35% refused | 0.347, with 0.60% |
| | 8 replicas | 1.87 | 1.96 |
| Prefetching a whole frame before decrypting it | ns of a plain replica, in two runs | 313, 344 | 300, 329 |
| Prefetching a record before decoding it | ns of a standby, in two runs | 447, 441 | 430, 432 |

The spacing, the aim and the gap together took 8 replicas from 2.19 to 2.62 million, with 0.47% and 0.40% refused. The aim alone raised that share from 0.07%.
At 1.5 million writes a second, `send_to_serve` p50 was 147 and 170 µs without the changes and 147 with them.

**The regression at 64 replicas had two causes, both mine.** I had narrowed the widest gap to refuse less, and measured its price in rate as small. And a law that aims at no
wait lowers the pace until the slowest replica takes each frame alone, which is when a write costs it the most. Its reported capacity then falls too, since that includes each turn's fixed cost.

## A wrong first form

At first a standby simply let half a gap pass. The simulator's overload scenario then refused 1.2% of the time on average, against none. A confirmation that was put off by a few
microseconds also waited for the next turn of applying, which is 130 µs on a slow node. The spacing now counts that turn, so a slow standby confirms in every turn as before.

| Aim and widest gap in µs, and spacing | Written, of a possible 2.5 | Refusing, mean and worst of 26 seeds |
|---|---|---|
| 0, 100, none | 2.25 | 0.001%, 0.01% |
| 0, 150, half a gap | 2.15 | 1.2%, 3.9% |
| 125, 150, none | 2.32 | 0.05%, 0.25% |
| **125, 150, half a gap less a turn** | 2.33 | 0.03%, 0.23% |

## What did not help

| Try | Result |
|---|---|
| Turns of 48 KiB for standbys (`experiments/long-standby-turns.patch` has a guarded form) | 2 to 4% alone, and nothing once confirmations were spaced. Unguarded, slow standbys confirmed so late that the simulator's overload lost a quarter of its rate. |
| Spacing confirmations only while there is something to apply | Half of the saving for a standby and the primary. |
| An aim of 250 to 300 µs | No more at 8 replicas. With 52, 4% more writes and 60% more refusals. |
| Heeding only the common capacity, and not the slowest node | 7 to 24% more writes, but the slowest fell behind for good, and 5 to 27% of reads were refused. |
| Prefetching the next frame's pages, the log ring ahead of the copy, or frames in the lab's switch | No gain. |
| Preparing a record as it arrives, before the log's thread reads it | 4% worse. |
| Preparing 64 KiB ahead | 6% worse. |
| Records of 8 or 32 KiB, not 16 | No change. |

## What is left

With 8 replicas no one stage is now the limit. The slowest plain replica, the standbys and the sequencer are each 80 to 96% busy, and the pace follows whichever core the host has slowed.
[The replica's](cost-of-a-replica.md) and [the sequencer's](deciding-in-place.md) profiles say where their time goes: most of it is page walks and misses on the table, which no format removes.

Where readers share the replicas' cores, a replica's turns are as far apart as the reader's are long, whatever the load. The law takes that for a backlog. An aim of 250 µs held 19% more there
in one run, and 350 µs no more than 125, so it was left alone.
