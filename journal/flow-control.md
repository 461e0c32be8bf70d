# One flow control

## The problem

Offered more than its replicas could apply, 0.3.0 did not slow down. With 64 replicas it refused most reads, and some were still out
30 s after the last write. Five parts could delay a write or a frame. Two of them, `write_gap` and `frame_slack`, were set by hand for one lab,
and the pacer saw only slow links. This entry replaces [overrun-links](overrun-links.md), [frame-spacing](frame-spacing.md) and the pace
in [bursts-and-backlogs](bursts-and-backlogs.md).

The sections up to "Slow links" describe the first design. [The second](#the-second-design) followed, and [one law](#one-law-for-the-pace) has replaced its pace.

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

## The second design

The first design held 64 replicas to 1.1 to 1.4 million `fields` writes a second, which 0.3.0 had carried at 1.5. At 16 replicas that were 40% busy it held
`trading` to 1 million, with frames 100 µs apart. A log of every round at the primary showed why.

| Fault | Cause | Now |
|---|---|---|
| The gap sat at its widest with idle replicas | It followed a frame's wait, which includes the path's jitter and the frame's own work. | It follows the share of time that replicas are busy. At 16 replicas and 750,000 `trading` writes a second, its median is 12 µs. |
| A replica that was catching up reported the write rate as its capacity | In a round in which it emptied its backlog, it reported the bytes received. | It reports the larger of received and applied. |
| The pace only ever fell | It took the lowest of 60 noisy reports. On 2 busy cores, stalls walked a 4 MB/s link down to the floor. | A report has its full effect for one round. The pace itself moves an eighth of the way, and falls by an eighth at most. |
| Slow cores refused during each probe | The pace had to rise until many were late, to learn whether the slowest was an outlier. | Busy replicas report their capacity before they are late, so there is no probe. |
| A burst of 200 frames lost everywhere lasted 0.56 to 0.84 s | Writes were held back while the standbys were deaf, so the frames were never sent. | They are held for 8 ms at most. The burst then took 27 to 32 ms, which is 200 gaps. |

What was tried and dropped:

| Attempt | Result |
|---|---|
| Counting a turn that only received a heartbeat as busy | A sleeping node looked busy all the time, and the gap stayed at its widest. |
| A widest gap of 200 µs, or of 100 | In one lab, `fields` held 1.49 million against 1.27, and `apply_to_serve` p50 was 176 µs against 143. An idle write's p50 was 877 µs against 614. The product has 150. |
| Not pacing the repairs that a commit waits for | The simulator's backlog surge refused for 1.31 s and not 0.66, with 55 transfers. They get the whole pace instead. |
| Pacing repairs by the drain's lower rate | They came further apart than `repair_retry`, which is probably why a burst drew over 1,200 NACKs on a busy machine. |
| Moving the pace an eighth of the way even when many are late | The full-size surge on even links refused for 1.68 s of 5. |
| Beginning a pace whenever many are late, gaining or not | No change in the surges, so the test of gaining stays. |
| Other values of the headroom, the rise, the gain and the share for recovery | The host's stalls moved the results more than they did: 0.9 to 6.4% refused, in no order. |

### Five NACKs

A partly committed burst drew 12 to 30 NACKs on busy machines, for two reasons. A blank replica asks for the epoch's opening record, and then took its
next loss to be private and skipped the hold-off. And a random hold-off bounds the count only on average. Now only a unicast repair of something lost marks loss as private, and
the hold-off is the logarithm of a rank that the node number and the gap decide. Two replicas ask at once, and the sixth after 39% of `repair_holdoff`. The test allows five again.
Node numbers that are not consecutive can share a rank, and then more ask.

One timer for all of a receiver's gaps replaced the throttle and the postponed retries. With it, replicas that lose 30% of their frames served 94% of the time, but drew 50,000 repairs a
second. So gaps count towards chronic loss for a while after any refusal.

In the simulator, 200 frames lost everywhere take 10.7 ms. The slowest replica is then this far behind the writers' schedule:

| Repairs lost | None | 1% | 5% | 10% | 30% |
|---|---|---|---|---|---|
| ms | 11.2 | 11.9 | 14.7 | 17.4 | 19.7 |

At 1% it was 15.4 ms until the repairs that a commit waits for left every other frame to the rest. Beyond that, each repair that is lost again costs a hold-off or a retry.

### Slow links again

Seconds that a node refused, on average, with seed 1.

| Surge | 0.3.0 | First design | Second design |
|---|---|---|---|
| Small frames, the writer stalls for 3 s | 0.83 | 1.00 | 0.80 |
| Small frames, 60 replicas cut off for 1 s | 1.22 | 1.70 | 1.21 |
| Full size, even links | 0.12 in 10 s | 0.09 in 10 s | 0.27 in 3 s |
| Full size, uneven links | 1.97 in 10 s | Not run | 0.51 in 3 s |

Even links are worse. The writer's window holds a queue of about 22 ms there, which does not grow and so passes for a long path, until a lost frame tips it over the bound.

### What a replica's core can do

Three replicas and a switch thread share each core. These are the shares of one such core under `fields`, on an EPYC of family 25 that held 1.0 to 1.2 million writes a second:

| Applying | The switch's sends | Yields and context switches | Decrypting | Copies and the rest |
|---|---|---|---|---|
| 48% | About 14% | About 16% | 8% | 14% |

That is about 150 ns a patch, or six times the floor of 25, since 60 tables share the caches and every miss also walks nested page tables. On family 26, a context switch costs 2 µs, and a frame
needs four. The switch's sends cost about 19 µs a frame with cold caches, spread thinly over the kernel. So a frame costs a core about 35 µs before any write is applied. An `apply_to_serve` of 50 µs needs a frame every
40 µs or so, which leaves nothing for applying. With 20 million reads a second offered, the readers took 53% of the core and made 11 to 13 million.

### Figures at 64 replicas

An EPYC of family 25 on a quiet host, with `benchmarks/targets`. "Old" is efae236, and "new" is c0bbc18. They ran in turn, for 4 s unless a line says otherwise.
Lags are p50/p99/p99.9 in µs, and times of events are the median (worst) in ms. No run had a wrong answer or an election.

    old fields:        w=1.50M send=291/631/2785 apply=145/360/2654 refused=0.140%
                       w=1.50M send=254/532/983 apply=120/344/844 refused=0.103%
                       w=1.50M send=256/532/827 apply=115/311/492 refused=0.034%
    new fields:        w=1.28M send=222298/600888/600888 apply=184/1524/5112 refused=2.326%
                       w=1.40M send=84935/289407/289407 apply=166/1311/6816 refused=1.490%
                       w=1.49M send=23593/41419/42467 apply=154/918/4325 refused=1.314%
    new fields+reads:  w=0.40M r=14.84M apply=207/1311/5112 refused=3.712%
                       w=0.46M r=17.64M apply=186/901/4260 refused=3.278%
                       w=0.48M r=17.80M apply=190/827/3867 refused=2.660%
    fields, 2.5M offered:        w=1.41M apply=426/2359/4719 idle=623/2425/4784 refused=1.600%
    fields, 5M offered, 60 s:    w=1.21M apply=406/4784/9306 idle=524/4325/8520 refused=2.383%, no catch-up
    trading, 1.5M offered, 60 s: w=0.27M apply=422/4391/7733 idle=524/3473/6619 refused=2.034%, no catch-up
    floor:             each=22/44/87
    With 300,000 keys, for 3 s:
    no-loss:           w=1.50M send=311/4588/5833 apply=145/319/934 refused=0.199%
    0.05%-loss:        w=1.50M send=324/3244/5177 apply=150/324/680 refused=0.096%, no catch-up
    With 300,000 keys, under 200,000 trading writes a second, which all runs held:
    slow:              serving=302; calm send=328/623/1835 apply=104/233/369; during send=332/934/2458 apply=110/270/541
    lossy, six:        serving=11138, one snapshot; calm send=348/1065/2687 apply=108/242/745; during send=393/5046/12059 apply=127/319/1065
    burst, 5 tries:    serving=10.7(56.4) nacks=4(16) pause in acknowledgements=14.6(30.0)
    burst-replicas:    serving=19.7(39.6) nacks=5(85) pause in acknowledgements=5.0(7.2)

**The regression against 0.3.0 remains** at a million keys, and is gone at 300,000. On this quiet host the new code still has waits of 4 to 7 ms at p99.9, where the old has 0.5 to 2.7, so
they are probably ours and not the host's. They were not traced. Two earlier series, of earlier commits, ran on hosts that withheld 0.5 to 3% of the CPU time. They held 0.7 to 1.2 million
`fields` writes a second with 2 to 31% refused, and 0.22 to 0.30 million of `trading` with 1.6 to 7.3%. In the second, stalls changed the primary every few seconds through a 4 ms fail-over, which has since been lengthened.

## Size

| | 0.3.0 | First design | Second design |
|---|---|---|---|
| Mechanisms of repair and flow control | 28 | 19 | 17 |
| Their constants | 47 | 32 | 22, in two files |
| Settings that needed tuning | 2 | None | None |

Repair has ten: the hold-off, asking only under the commit mark, the short hold-off after private loss, asking again for what a repair skipped, retries with back-off, ignoring what is on its way,
broadcasting for a second node, the budget with its turns, chronic loss, and staying with NACKs when many are behind. Flow control has seven: the pace, following the slowest, the drain, pacing repairs, the gap, the
reserve for idle connections, and holding writes behind a stall of the standbys. The aim was 14. The many-gaps throttle, postponed retries, each node's budget, the gap under loss and the probe are gone.
The first design's count lists no names, and by this one's rules it would have been 22.

## The regression at 64 replicas, looked at again

`fields` at 1.5 million writes a second, on 1 million keys, in runs of 3 s on an EPYC of family 26. Every run held the rate. The host's noise varied between rows.

| Build | Refused, % | `apply_to_serve` p99, µs | Frames a second |
|---|---|---|---|
| 0.3.0, with its lab's `write_gap` and `frame_slack` | 0, 0, 0.31, 0, 0.14, 0, 0, 0.01 | 122–188 | 11,000–22,000 |
| This release | 0.41, 0.12, 0.90, 2.6, 0.36 | 197–3,834 | 17,000–23,000 |
| No scrub | 2.1, 0.11 | 244–705 | 21,000 |
| A replica keeps its core for a backlog of up to 32 KiB | 0.75, 0.65 | 291–332 | 21,000 |
| A fixed gap of 50 µs | 1.6, 0.88, 1.5 | 565–4,260 | 16,000 |
| A fixed gap of 85 µs | 0.33, 1.3, 0.31 | 274–512 | 11,000 |
| No pace | 2.2, 1.3, 6.1, 2.2, 0.81, 1.3 | Up to 2.6 s | 23,000 |
| No pace, and a gap of 85 µs | 1.3, 4.8, 9.2 | Up to 2.4 s | 11,000 |

None of those switches explains it. Logging each long turn and each refusal showed what the refusals are. Nearly all came from the same three or four cores, whose three replicas
refused together, with 15 to 40 KB of committed log unapplied and turns of 100 to 250 µs each. The voters seldom stalled. So those cores fall behind, as they do not under 0.3.0, and without the pace
they stay behind. An average core spent 78 ns on a change, half of it in `prefetch_entries`, and was about two thirds busy.

What is left to try: profile a slow core under both releases, and cap the rate of a burst as `write_gap` did, since a backlog at the clients now arrives at the primary's full speed.

## One law for the pace

### Why again

The second design's pace was a number that rules pushed up and down: one started it, others raised it, followed the slowest, drained a backlog,
bounded a cut or forgot it. Nobody could say why it settled. A faster primary then left standbys behind, and seven seeds of eight broke a scenario.

Lab figures are `trading` on 300,000 keys, with disks in memory, in runs of 1 s on a shared 32-core EPYC. Its cores' speeds varied threefold within a run,
so only large differences mean anything. Cells hold millions of writes a second, and the share of reads refused.

### Wasted freshness

These came first. One run of 24 replicas on eight cores switched between them every 250 ms.

| Change | MB/s | Time refusing |
|---|---|---|
| None | 77 | 2.3% |
| A proof keeps 64 marks, not two | 77 | 1.6% |
| A plain replica applies 48 KiB in a turn, not 16 | 88 | 1.6% |
| Both | 87 | 1.5% |
| Both, and a widest gap of 100 µs, not 150 | 81 | 1.0% |
| The same with a gap of 70 µs | 70 | 0.6% |

The longer turn kept a starved replica from its frames for 96 ms, and broke the test of a slow consumer. Now only a short turn may be followed by a long one.

A window in place of the pace ([window.patch](../experiments/window.patch)) refused less on eight cores. At 64 replicas it held 0.30 to 0.34 million with 4.5 to 10% refused,
against 0.40 to 0.52 with 1.0 to 3.4%.

### The law

`pace = capacity * max(1 - wait / T, 2/3)`, for the follower that gives the lowest figure. It later [gained an aim](spacing-confirmations.md), and the widest gap went back to 150 µs. The [design page](../docs/design/repair-and-flow.md#the-law) says why it is stable.
It needs no share for headroom, since a frame's ordinary wait of 100 to 200 µs leaves 5 to 10%.

| Option | Verdict |
|---|---|
| Raise and cut the pace by the wait alone | The wait is the integral of the error, so the loop needs a second term to damp it. Not built. |
| Use the rate applied in place of the capacity | After a cut it would take many rounds to return. Not built. |
| **Report the capacity before being late** | The pace needs no memory, and returns in one round. |

A link has no such measure, so the search for its capacity remains. It moved to the replica, as `flow::Path`.

### What failed this time

| Attempt | Result | Now |
|---|---|---|
| One share, two thirds of the common capacity, as the least pace and as the test for an outlier. A wait of over 16 ms was passed over too. | With 8 replicas, 3.0 / 29% and 4.0 / 19%. A node with a backlog ran at under half of the others' speed, was passed over, and stayed behind. | The least pace is relative to the follower's own capacity. An outlier has under half, or a quarter if it is a standby. No wait is too long. |
| Capacities averaged over eight rounds | A node whose turns outlast a round forgot its old speed too slowly. | They fade by the time worked. |
| T of 2.4 rounds, not 4 | 0.88 / 0.09%, between runs of 0.90 / 0.15% and 1.09 / 0.23% | Four, for the margin of stability. |
| A widest gap of 70 µs | 1.04 / 0.36% | 100 µs. |
| Judging on the real disk | One core stalled for 5 to 10 ms in every 40, and both paces refused about 4%. | Disks in memory. |

### Overload

| Replicas | Before | One law |
|---|---|---|
| 28, three to a core, with the first attempt's outliers | 0.98 / 0.54%, 0.75 / 1.7%, 0.91 / 0.49% | 0.90 / 0.15%, 1.09 / 0.23% |
| 8, with standbys' turns of 48 KiB | 4.0 / 0.71%, 2.8 / 9.7% | 3.3 / 0.84%, 3.2 / 0.29% |
| 16, the same | Not run | 1.3 / 5.1%, 1.9 / 1.9% |

The host stalled more during the runs before, in the first row. The longer turns for standbys were not measured alone, and are not in the product. No node of the 8 or 16 needed a catch-up. An idle connection's write took 0.2 to 0.3 ms at the median, and 0.9 to 1.1 at p99, but 3 and 79 ms with 16.

**Sixteen replicas miss the aim of 0.5%.** A log of each round shows single replicas at a quarter to a half of the common capacity for tens of milliseconds. They are then
outliers, and refuse. Heeding them would break the promise that a few slow replicas slow no writer.

A load that can be held is not always left alone: 350,000 writes a second, on eight cores that could take 550,000, waited for the pace for 1% of the time.

With 64 replicas the host withheld 12 to 21% of the time, so those runs rank nothing. One law held 0.33 / 7.5% and 0.53 / 1.7%, against 0.41 / 1.7% before.
Its first runs in that lab, at 200,000 and 400,000 writes a second, refused over 60%, against 3 to 4% before. An earlier lab on such a host had refused 51 to 74% before, and 88 to 91% with
the first attempt. They should be taken again on a quiet host.

### A burst of 200 lost frames

Under 200,000 writes a second, with 28 replicas and the real disk, no node refused for more than 2.7 ms after any of five bursts. Each drew four NACKs and 52 to 56 repairs, since repairs fill their frames.
With 64 on the stalling host, bursts drew 53 to 229 repairs, and their times were lost among the stalls.

### Other seeds

| Failure | Cause | Now |
|---|---|---|
| Six lossy replicas went on drawing repairs, in 3 seeds of 6 | One that repairs keep serving does not turn to a donor, by design. The test was wrong. | It requires no NACK at all from each that has refused. |
| A rate was 2% short | The test counted acknowledgements, and so the luck of the last sync. | It counts commits. |
| After a burst with 1% of repairs lost, a replica was 2.5 to 3.7 ms later than allowed, in 3 seeds of 18 | It lost one repair twice, and each repair of a later gap put off its retry until the burst was repaired. | Only repairs of the first gap do that. |

That scenario still failed four of the first 30 seeds, by up to 0.6 ms. A trace of seed 10 showed a replica that lost one repair twice. It did not wait behind the standbys' repairs, as had been guessed.

| Cause | Now |
|---|---|
| The test added what the writer was owed to what the replica had not applied. That counted twice every write that was applied and not yet acknowledged, which was up to 1 ms. It also took 1,023 bytes of log for 1,000 of values. | It measures a replica against the writer's schedule. It allows 0.5 ms with no repair lost and 1.75 ms with 1%, where it allowed 2 ms for both. |
| A retry could wait for the hold-off of a later gap, for up to 0.4 ms. | It waits only for its own. |

Over 30 seeds, the slowest replica is late by the burst's length and 0.12 to 0.34 ms, or 0.2 to 1.3 ms with 1% of repairs lost. The test's correction alone made every seed pass: the retry's left the worst figure as it was.
One seed of a surge on slow links failed too, because [congestion passed for chronic loss](lossy-standby.md).
