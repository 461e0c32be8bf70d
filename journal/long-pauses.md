# The long lags of the minute, and three other misses

A minute of `trading` at 1.5 million writes a second, with 8 replicas, had a `send_to_serve` p99 of anything from 1 to 1,000 ms. Its reader made a third of the reads asked for.
Saturated runs at 64 replicas reported stalls that no other had, and nobody had measured what limits 30 million keys.

Every 100 ms a script read each node's metrics, each thread's wait for a core, and each core's stolen time. A trial build logged every turn of over 1.5 ms, with its CPU time,
faults and context switches. `perf` showed what else ran on the pollers' cores. The machines were 32-core EPYC virtual machines of family 25, with the hot path of 0.5.0. Lags are p50/p99 in µs.

## The pauses are backlog behind the host

These runs have 8 replicas, disks in memory, and the same writes, but differ in their threads of load, and some came before the mends below. *Stolen* is the share of all cores' time that the host withheld.

| Stolen, % | Seconds | Reads a second, millions | `send_to_serve` | `apply_to_serve` | Refused, % |
|---|---|---|---|---|---|
| 0.07 | 40 | 1.00 | 215/504 | 27/147 | 0.014 |
| 0.12 | 60 | 1.00 | 199/438 | 34/139 | 0.024 |
| 0.23 | 40 | 0.10 | 195/524 | 26/143 | 0.028 |
| 0.31 | 60 | 1.00 | 223/1,524 | 38/193 | 0.089 |
| 0.35 | 40 | 1.00 | 209/1,008 | 41/217 | 0.10 |
| 1.1 | 30 | 1.00 | 270/1,540 | 52/258 | 0.11 |
| 1.3 | 60 | 0.38 | 223/5,112 | 41/279 | 0.16 |
| 1.6 | 30 | 0.90, with an election | 307/36,700 | 69/647 | 0.92 |
| 2.2 | 60 | 0.99 | 274/620,757 | 55/836 | 1.3 |
| 2.7 | 40 | 0.99 | 315/4,194 | 61/532 | 0.61 |
| 4.5 | 60 | 0.86, with an election | 557/264,241 | 77/2,228 | 2.3 |

In the last run, 798 turns took over 1.5 ms. Two had a page fault, four slept and 37 were preempted. The longest took 38 ms, with 0.3 ms of CPU time and no context switch.
No turn lasted 100 ms. But the pace, which is the slowest follower's capacity, fell from its usual 375 MB/s to 292, and the load is 290. So the backlog took seconds to clear, and reached 370 ms.
Even on a quiet host a standby is 85 to 90% busy, and the margin is under 30%. The run at 2.2% was not traced.

At 1 million writes a second, with 0.44% stolen, the lag was 147/315. **So the target of 90/300 is missed on a quiet host too, and only a cheaper write will meet it.**
On quiet hosts a follower still falls 4 to 14 ms behind a few times a minute, often with no long turn. Why was not found.

`stalled_share` hid all this: it was 0.012% with 1.3% stolen. It sees only long gaps in idle turns, and most long turns were working ones. The report now has `stolen_share` too.

| Suspect | Finding |
|---|---|
| Checkpoints | With none, one, two and three under way, the median 100 ms had 217/422, 211/410, 209/406 and 217/428. None held a log in any traced run on 32 cores. |
| Starved background cores | True on 28 cores, which leave two. Checkpoints ran for a tenth of the time that they wanted, and held a log for 16% of a run. |
| New segments | Their thread takes 2% of a core, and writes waited for the disks for 48 ms in that worst minute. |
| The kernel's compaction | In the run at 1.6%, `kcompactd` ran, and several nodes slept for 8 ms in page faults. Two other runs with an election had almost no such faults. |
| The workers of disks in memory | They take about one core, which is more than all other background work. With two background cores free, they spill onto pollers' cores: see below. |
| The benchmark | Its writers asked a standby for `INFO` every 3 ms, even while the primary answered. That kept the standby's client threads polling on the primary's client cores, where they took 11 to 39%. |

That last fault is mended, and **its gain is too small to see**. Saturated runs in turn held 1.62, 1.59, 1.93 and 1.79 million with it, and 1.67, 2.04, 1.85 and 1.96 without. They followed the host.

## The reader

The benchmark allowed one thread for 2.5 million reads a second, which suits `fields`. A `trading` read takes about five keys, and costs 2.6 µs with its check. About 35% of that is the local reader, and nearly half of that copies values.
The largest part of the check, at 31%, finds writes in the plan, where a missing key takes a walk through its history. Shortening that could not bring a million reads within two threads, so it was not tried.

`trading` now gets a thread for each 350,000 reads, and on a quiet host three make the million. With four writers beside them only two background cores are left, and three runs of six had a needless election, against one of fifteen with two writers. So `minute` has two.
At 16 replicas it also takes a client core for the third reader. That lab holds 1.18 million writes a second, and waits for its replicas, which share their cores with the switch, for 73% of the time. A whole minute there, with 1.7% stolen, had four needless elections.

## The stalls at 64 replicas

That lab has four spare cores, and two of them run all 65 scrubs. With two writers, the observer sat on one of those, and waited for it for 46% of the time. Writers and the observer now keep to the other two.

| Runs of 3 s, in turn | `stalled_share`, % | `apply_to_serve` | Million writes/s |
|---|---|---|---|
| Two writers | 9.9, an election, 11.0 | 352/8,913, 270/3,670, 315/2,359 | 0.35, 0.35, 0.35 |
| One | An election, 0.00, 0.00 | 203/15,598, 190/516, 176/487 | 0.33, 0.34, 0.36 |

Elections remained, with 0.1% stolen or less. The kernel's workers for the disks in memory found no idle core, and took the voters' for up to 12 ms at a time. Only a setting of the host can confine them.
So `sixty-four` now takes its `trading` figure on the real disk. The other runs at 64 replicas were not compared.
That the workers cause the elections is inferred. None of the six runs below had one, though the primary seems to have changed just before the last on the real disk.

| Runs of 12 s, in turn | The kernel's threads on the cores of voters, their switch and the load, s | Refused, % | Million writes/s |
|---|---|---|---|
| Disks in memory | 3.3, 4.3, 3.6 | 2.9, 22, 1.9 | 0.33, 0.30, 0.32 |
| The real disk | 0.02 or less | 1.8, 0.50, 1.0 | 0.30, 0.32, 0.31 |

## Twenty-four cores cannot carry the minute

It keeps 29 busy: nine nodes, six for the switch, four for clients, the sequencer, two writers, three readers, the observer, and three for logs, disks and checkpoints.

| Lab | Busy cores | `send_to_serve` | The limit |
|---|---|---|---|
| As it is | 29.1 | 215/504 | |
| Two client cores | 27.1 | 20,709/87,032 | Client threads, 98% busy |
| And two switch threads for the voters, with the fault of `INFO` | 25.1 | 541/62,390 | The switch, 96% busy |

Fewer cores were meant to keep the host from stalling. But it withheld 0.01% in runs with 31.8 busy, and 4.5% in one with 29.2, so its other tenants matter far more. The layout stays.

## Thirty million keys

**The one disk is the limit.** Two runs averaged 1.06 and 1.50 million writes a second, with the disk over 90% busy. This is the second:

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| Million writes | 1.84 | 2.14 | 1.84 | 0.55 | 0.61 | 0.55 | 1.89 | 1.87 | 1.87 |
| MB written, by five voters | 1,841 | 2,193 | 1,756 | 536 | 597 | 562 | 1,874 | 1,808 | 1,860 |

Five `dd` with direct, synced writes and no cluster also fell from 2,000 MB/s to 480, after nine seconds. While the disk is fast, the rate is that of a million keys, and the pace for the followers limits it.

**A node is over 13.8 GB.** These are GB resident:

| | Table | Log ring | Receive ring, code and private memory | In all |
|---|---|---|---|---|
| Voter | 14.49 | 1.12 | 0.08 | 15.7 |
| Plain replica | 14.49 | 0.30 | 0.06 | 14.9 |

The target was worked out for the table alone, with keys of 16 bytes and values of 400, which make a file of 13.75 GB. The 28.5 million keys that `trading` had present cost 13.33 GB, or 468 bytes each, since their sizes are mixed and rounded up.
A `memory` that just fits them would still make a file of 14.1 GB, of which 0.76 is the index. Trimming that or the rounding changes the table's format, and was not tried.
A lower `storage.retain_log` shrinks a voter's ring by up to 1 GB, at the price of slower catch-ups.
