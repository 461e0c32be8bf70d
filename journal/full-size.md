# The full size, on 0.9.0

## The question

One machine cannot hold 65 tables of 30 million keys, and [the last run on 65 machines](where-the-time-goes.md) was of 0.8.0. Since then the product has gained the voters' word, fetches that run side by side,
donors that are spread out, snapshots that load on several cores, a quicker restart and named fields. None of them had run at this size.

1. Do 64 followers of 30 million keys, each with its own memory and cores, serve 20 million checked reads a second in all, through a lost primary and ten wiped replicas?
2. How long does a cold start of all take?
3. What is the highest rate of writes that the network carries, and what can these machines not show?

Before the run I expected ten wiped replicas to take about 80 s where they took 155, a cold start to take about 200 s where it took 310, and the rate of writes to stay as it was.

## The answer

**No answer was wrong, and no write was lost.** The followers served about 23 million reads a second before and after a primary's process was killed, but **only 19.6 million while ten were wiped, and 1% or more was refused in every phase.**
So the goal was missed. Ten wiped replicas took 111 to 117 s, and **a cold start took 420 s.** The full table held only 23,000 to 42,000 writes a second.

These machines were worse than the last ones, and grew worse during the hour. Their hosts withheld over half a core from the average machine, against a quarter last time, and about two cores from a few that kept changing.
[On the same machines](#080-on-the-same-machines), 0.8.0 held fewer writes than 0.9.0. So the low rate is not a step back, but neither can the two runs' other figures be compared closely.

## The run

This is `bd0b6ca6`, a candidate for 0.9.0, in the shape of the last run: five voters with 8 cores, 60 replicas with 5, and 30 million `trading` keys. The machines were virtual AMD EPYCs on shared hosts, in the binary tree of
`testing/separate-machines.md`. They had its timers, a 100 ms bound, TLS, sleeping threads, no checkpoints, and the `memory_ceiling` that `configure` sets. They had no vmclock device, so I set `machine.never_held`, which I could not verify.
The seed was 6909, and the whole took 306 core-hours. Each figure is from one run unless two are given.

The limits come from timing the same machines without Tidecast. A round trip on one link took 1.6 ms, and the deepest replica was ten links from the first primary. When every machine sent one TCP stream at once, the median one sent **232 MB/s**, and the range was 53 to 347.
Bare 9,000-byte broadcasts ran for 3 s at each rate. A cell gives the percentage lost, at the median machine and at the worst:

| When | 20 MB/s | 30 | 40 | 55 | 70 |
|---|---|---|---|---|---|
| At the start | 0, 0 | 0, 0 | 0, 0 | 0, 3.5 | 4.8, 9.7 |
| Some 10 s after all 65 nodes were killed | | 23, 49 | 28, 50 | 35, 55 | 31, 56 |
| A minute later | | 0, 2.0 | 3.8, 12 | 18, 34 | 0, 11 |
| Beside the load | 0, 2.5 | | 2.4, 11 | | |
| At the end | 0, 6.4 | | 0, 15 | 0.2, 50 | |

So the tree carried at best 55 MB/s, or 275,000 writes a second, as it did last time. After the first minutes, no test reached every machine without loss.

## Reads through the faults

Each of the 64 followers had a reader that offered 380,000 reads a second. That is 24.3 million in all, and 20.5 million without ten of them. A killed node was started again at once.
The first run offered 120,000 writes a second on all the keys. The second came after the cold start, and offered 60,000 on a million keys of the full table, which its readers kept to as well.

| Run | Phase | Length | Writes a second | Million reads served a second | Refused | Without the wiped ten |
|---|---|---|---|---|---|---|
| First | No fault | 28 s | 34,000 | 23.8 | 1.1% | |
| | From the killing of the primary | 32 s | 35,000 | 22.9 | 3.2% | |
| | From the killing of the next, with no death notice | 28 s | 36,000 | 21.8 | 8.8% | |
| | Ten wiped, until all served | 118 s | 46,000 | **19.6** | 17.6% | 8.3% |
| | Afterwards | 14 s | 58,000 | 23.0 | 2.5% | |
| | **All** | 220 s | 42,000 | **21.1** | 11.3% | |
| Second | No fault | 18 s | 45,000 | 23.2 | 1.1% | |
| | From the killing of the primary | 20 s | 20,000 | 22.7 | 3.9% | |
| | Ten wiped, until six served | 92 s | 20,000 | **19.7** | 16.0% | 1.9% |
| | **All** | 130 s | 23,000 | **20.6** | 12.0% | |

The worst second served 9.5 million in the first run, and 17.1 in the second. The shares include the reads of a killed voter's own machine, and count a second that was wholly refused as 380,000 reads.
Reads that a starved reader never made are neither served nor refused.

**The refusals followed the tree.** In the first run, a host withheld 2.1 of the root's 5 cores. Replicas on the voters' side of it refused 0.5 to 4.3% of their reads, and those behind it 4.6 to 36%. Nearly every warning in the logs gave the reason `silent`.

With no writes, and four threads on each follower, they served **102 million** reads a second for 10 s, and refused 0.37%. The run on 0.8.0 served 106 million on 60, and refused none.

## The times

| Phase | Half | 90% | Last | Limit | How the limit is counted | 0.8.0's last, and its limit |
|---|---|---|---|---|---|---|
| Load | | | 956 s | 234 s | 12.9 GB of log at 55 MB/s | 385 s, 228 s |
| Lost primary: the next epoch opens | | | 43, 46 ms | 19 ms | Three round trips over four links, from the death notice | 36 ms, 24 ms |
| The same, with no death notice | | | 1.06 s | 1 s | `timers.election` | Not run |
| Lost primary: the writer resumes | | | Within a second | 0.05 s | The election, and a new connection | 9.6 s, 0.05 s |
| Lost primary: it serves again | | | 14, 14, 18 s | Not timed | The reading of its log | 9.6 s, 4.1 s |
| Ten wiped replicas, first run | 69 s | 88 s | **117 s** | 54 s | 12.6 GB at 232 MB/s | 155 s, 51 s |
| Ten wiped replicas, second run | 83 s | 105 s | **111 s** | 54 s | The same | |
| Cold start of all | 255 s | 330 s | **420 s** | 71 s | The quickest voter's 17 s of replay, and then 12.6 GB passed along a chain at 232 MB/s | 310 s, 80 s |

Tables refused for 1.6% of the load. For the cold start, every node was killed, every table was removed, and the machines dropped their caches. All five voters had their logs, where 0.8.0's run had lost one, so this was the easier case.

## Rates of writes

Early in the hour, a fresh cluster held a million keys, with the same readers, for 25 s at each offer.

| Offered | Held | Million reads served a second | Refused | Time that writes waited for the pace |
|---|---|---|---|---|
| 120,000, before I first moved machines in the tree | 89,000 | 24.1 | 0.34% | 79% |
| 60,000 | **60,000** | 24.2 | **0.017%** | 4% |
| 120,000 | 121,000 | 24.0 | 0.64% | 68% |
| 400,000 | 131,000 | 23.9 | 1.0% | 77% |

So only 60,000 held with under 0.1% refused, and the highest rate was under half of the links' 275,000. At 60,000, the median follower's own bounds on its lag were 7 to 22 ms for the typical write, and 24 to 40 ms for the slowest 1%.

### 0.8.0 on the same machines

By the end, the rates were so far under the last run's that I suspected the release. So both ran in turn, on a fresh cluster with a million keys and the same readers, offered 400,000 for 15 s. Each used its own benchmark.

| | 0.8.0 | 0.9.0 | 0.8.0 | 0.9.0 |
|---|---|---|---|---|
| Writes a second | 49,000 | 72,000 | 37,000 | 50,000 |
| Reads refused | 2.0% | 0.74% | 0.94% | 0.55% |

On the last run's machines, 0.8.0 had held 192,000. Two turns on such hosts do not prove a gain, but they show no loss.

## What stands in the way

1. **A cold start still goes in rounds, and is no quicker.** The voters replayed in 17, 22, 26, 39 and 63 s, and the last one's host withheld 1.8 of its 8 cores. Only eight replicas then got a donor, and the average one waited 109 s more for its own.
   A transfer took 84 s at the median. All but two replicas served within 336 s, and the hosts of those two withheld over two of their 5 cores. [One stream for a crowd](crowds-and-loads.md#not-built) is what would change this.
2. **Donors are only partly spread.** Ten wiped replicas got seven donors, and then six, where 0.8.0 gave them five. Three or four donors gave two snapshots each, while over 40 replicas gave nothing. The primary marks a donor as busy only until its next report.
   I think that on these links a report can leave the donor before the transfer reaches it, and so clear the mark. I did not confirm that, or change it.
3. **Leaving a slow donor does not help a slow receiver.** In the cold start, six replicas left donors nine times, and lost at most 1.4 GB by one move. The last two replicas each left twice, and still loaded at only about 70 MB/s.
4. **The pace falls far on a path that stalls.** For over two minutes of the load it stayed mostly under 10 MB/s, with almost no frame lost, while hosts withheld 1.9 and 1.3 cores from two machines that forward for nearly all.
   Writes waited for it during three quarters of the load. I did not time bare frames in that spell, so I cannot say how much of the fall was needed.
5. **A local reader nearly stops when its node becomes primary.** Three times, one fell from 380,000 reads a second to mostly under 1,000, with almost none refused. A read there [waits for the commit](../docs/guide/local-reader.md) of any write to its keys.
   I take that to be the cause, since the hot keys always have such a write, and a commit takes milliseconds here. So after each fail-over, only 63 readers counted.

## What these machines could not show

They say nothing of a 50 µs lag, the 1 ms bound, or 1.5 million writes a second, which need 300 MB/s. They could not show the voters' word, which adds nothing to a bound of 25 ms or more, and no node used it.
They ran no checkpoint, no spinning threads and no layouts beyond the benchmark's. No machine lost its power. Above all, they cannot say what share of reads the product would refuse on hosts and links of its own.

## The checks

Readers checked every byte and the order of what they read. Only the reader on the writer's machine saw acknowledgements, so only it checked staleness. After each run, the writer compared its keys with a replay, which in the first run was all 30 million, after 9.5 million writes and two fail-overs.
All 65 nodes had one `STATEHASH` after each run with faults, after the cold start, after the offer of 400,000, and after each turn beside 0.8.0.

After the cold start, all five voters began at the last write from before it, the count and size of the keys were unchanged, and a billion more reads were right. I did not compare every key again.

## My wrong guesses and mistakes

- **All three of my guesses were too hopeful.** I had assumed hosts like the last ones, and none of the changes shortens a cold start's rounds.
- **Timing the machines once was not enough.** I moved starved machines away from the tree's trunk three times, once during the load, and each time others were starved within minutes.
- **Those moves put the highest node numbers on the trunk,** and such nodes are the first donors. So machines that forwarded for most of the tree also gave snapshots, which may have added to the refusals during the rebuilds.
- **I capped the voters' disks at 2,000 operations a second for the first two thirds of the load,** to save the room that padded syncs take. Writes waited for the standbys for 9% of the load, so the cap explains little of its length.
- **I meant to compare exports from before and after the cold start.** The first export filled its voter's machine with a temporary file, and failed with a clear error. The voter was idle, and came to no harm. No time was left for another.
- **I timed the links just after killing every node,** and took the losses for a fault in my tree. They were mostly gone within a minute, so I think that the hosts were taking the tables' memory back.
