# One flow control

## The problem

Offered more than its replicas could apply, 0.3.0 did not slow down. With 64 replicas it refused most reads, and some were still out
30 s after the last write. Five parts could delay a write or a frame. Two of them, `write_gap` and `frame_slack`, were set by hand for one lab,
and the pacer saw only slow links. This entry replaces [overrun-links](overrun-links.md), [frame-spacing](frame-spacing.md) and the pace
in [bursts-and-backlogs](bursts-and-backlogs.md).

## Options

| Option | Verdict |
|---|---|
| A window on a quantile of the replicas' positions, as in Aeron | To keep a backlog under 1 ms, it needs every replica's position several times a millisecond. The slowest tenth would also fall behind for good. Not built. |
| One elected reporter, as in PGMCC | A stall of that one replica stalls all writers, and each core stalls for over 1 ms up to 1% of the time. Not built. |
| Replicas report how busy they are | Polling replicas that share a core are always busy. Not built. |
| **Late replicas report what they can take, and the primary sets a rate** | Silent in calm. A replica that is gaining reports more than is written, so it needs no rule of its own. |

A quantile alone is not enough. Cores of one machine differ by a third, so a pace that suits the seventh slowest leaves 5 to 10% of reads refused. But a few slow
replicas must not keep a pace alive either, and the two cases look the same until the others are late too. So the pace follows the slowest for as long again
as the overload has lasted, and then rises to look. A 30 ms overload is forgotten in 30 ms, and a long one is probed once a second.

Commits are no longer paced. While there is a pace, the primary stops taking writes when half of `staleness` is uncommitted, which keeps a stall's backlog in the writers' sockets.

## What failed on the way

Lab figures in this section are single runs of 64 replicas on a machine that was busy with other work.

| First attempt | What happened | Now |
|---|---|---|
| Capacity was bytes over time while late | Any stall, even the primary's, looked like a slow replica. With 20 million reads/s the pace fell to 78,000 writes/s. | The longest step is left out. A replica with time to spare speaks only while its wait grows. |
| Leaving out that step's time but not its bytes | The first reports were up to twice too high. | Both are left out. |
| A replica kept a shared core until its backlog was applied | Overload looked like a series of stalls: 3 to 6 reports a round with waits of 5 ms, while the pace rose. 25 to 35% of reads were refused. | It yields after every turn, and a report holds for four rounds. |
| A cut to 85% and no more | In the simulator, a fourfold overload left 90% of nodes refusing for over 50 ms. | Half the pace until the backlog is drained. |
| Repairs outside the pace | On slow links they filled the link alone, and the surge never cleared. | They get 70% of it once links are overrun. With half, replicas over a buffer behind never gained. |
| No throttle for many gaps, as the ablation advised | On a tree of 65, 13,000 NACKs a second took half of the links. | One NACK in a hold-off, and a repair postpones later gaps' retries. |
| Late meant a quarter of `staleness` always | With a 100 ms bound and 40 ms queues, every probe overflowed. | An eighth, under a loose bound. |
| Rounds half as long on slow links | Worse: 55 to 66 transfers, against none. | Not taken. |

## 64 replicas, overloaded

One 32-core EPYC machine that ran nothing else, three replicas to a core, 4 s a run. Its cores took about 58 MB/s of `fields`, or 1.45 million writes/s. Each row is
one lab, in the order run. The host held its CPUs back for less and less time meanwhile, **so the rows do not rank the variants.** Cells hold millions of writes a second and the share of reads refused.

| Variant | CPU time withheld, s | `fields`, 6 million offered | `fields`, 1.5 million offered, with 20 million reads | `trading`, 3 million offered | Idle write in `trading`, p50 / p99 µs |
|---|---|---|---|---|---|
| Pace at 85% | 54 | The primary was deposed | 0.24, 23% | 0.14, 23% | |
| A replica keeps its core | 39 | 1.01, 17% | 0.40, 12% | 0.23, 2.9% | 720 / 3,309 |
| No drain | 20 | 1.24, 0.9% | 0.39, 4.8% | 0.22, 2.3% | 471 / 2,326 |
| Late at 400 µs | 8 | 1.39, 1.1% | 0.49, 1.7% | 0.24, 0.9% | 462 / 1,949 |
| Pace at 92% | 5 | 1.40, 0.25% | 0.48, 1.8% | 0.25, 0.08% | 364 / 1,523 |
| Outlier at 50%, late at 333 µs, drain at 70% | 7 | 1.26, 0.6% | 0.41, 2.1% | 0.23, 0.2% | 364 / 1,228 |

The readers made 9 to 12 million reads a second. Nearly every cut came from the three replicas of one core, so following the slowest does the work, and the quantile only starts it.
With 92% and a gentler drain, the simulator's slow cores refused 2% of reads, so the pace is 90%. The table of slow links was taken at 85%.

On this machine, 1.5 million `fields` writes offered were held to 1.13 to 1.36 million, with 0.25 to 3.8% refused. That is the price of leaving room to catch up.

### Near the replicas' limit

On the same kind of machine, 1.5 million `fields` writes a second are 61 MB/s, and late replicas reported 55 to 70. Runs of 3 s, one lab a row:

| Variant | Million writes/s | Refused, % |
|---|---|---|
| Defaults, on a noisy host | 1.12, 1.19, 1.16 | 1.9, 1.8, 1.1 |
| Defaults, on a quiet host | 1.36, 1.39 | 0.07, 0.3 |
| Late at 500 µs | 1.42, 1.46, 1.46 | 1.3, 1.2, 1.7 |
| No pace | 1.50, 1.50 | 5.5, 1.9 |
| No pace, and a replica keeps its core | 1.50, 1.50, 1.50 | 2.4, 0.9, 2.7 |

The hot path of 0.3.0 held this load in a separate series, with 0.06 to 1% refused, so this is a regression. The pace explains the lower rate. It does not explain
why more is refused without it, and that has not been profiled.

## Slow links

The simulator's surges at 65 nodes, seed 1. Cells hold the seconds that a node refused on average, and the backlog left at the end.

| Surge | 0.3.0 | First attempt | Now |
|---|---|---|---|
| Small frames, the writer stalls for 3 s | 0.83, none after 5 s | 2.45, none after 10 s | 1.00, none after 5 s |
| Small frames, 60 replicas cut off for 1 s | 1.22, none | 2.18, none | 1.70, none |
| Full size, even links, after 10 s | 0.12, 38 MB | 1.04, 36 MB | 0.09, 37 MB |
| Full size, uneven links, after 10 s | 1.97, 89 MB | 0.60, 40 MB | Not run again |

## Size

| | 0.3.0 | Now |
|---|---|---|
| Mechanisms of repair and flow control | 28 | 19 |
| Their constants | 47 | 32, in two files |
| Settings | 2 that needed tuning | None |

The aim was half. Three of the rules above came back or were added because a measurement failed without them.
