# Serving again after a burst

## The problem

All 64 replicas should serve within 5 ms of a lost burst of 200 frames. With a core each they did. Three to a core, at
1.5 million writes/s, they took 20 to 48 ms, though the repair took 2.

All figures are from one shared 32-core EPYC virtual machine, with `fields` at 1.5 million writes/s unless a row says otherwise.
[performance.md](../docs/performance.md) has the final ones.

## Where the time went

`perf record --switch-events` on one shared core showed its three replicas and its switch thread taking turns of nearly equal
length. I took that for the scheduler's fairness, forcing idle threads to spin while the busy one waited. It was a coincidence:
the switch takes 80 µs for eight frames, and so does each replica.

| Tried on that theory | All serve again, ms |
|---|---|
| As it was | 20 to 34 |
| `SCHED_FIFO`, so strictly in turn | 21 to 32 |
| Replicas that sleep, and a switch thread that polls | Not measured: in calm, p50 rose from 63 to over 200 µs |
| The same with the switch at nice 19 | The lab collapsed |

The core was simply full. A burst lasts 11 ms and holds 16,000 writes, which all commit when the repair ends. Three replicas
need over 5 ms to apply them, on a core that the steady load already fills by two thirds. No schedule does that in 5 ms.

## Spreading the commit

A replica is stale only against what the primary has applied. If the primary commits the backlog no faster than the replicas
apply it, they keep serving, and only the writers wait. `write_gap` already did that for a backlog of new writes.

The measure had to change first. `all_serving_ms` counts refusals that begin within 5 ms, so any delay passes it: with slow
repairs alone it gave 1.3 to 5.5 ms, while the lag's p99 was 15 ms. `most_refusing_ms` adds up each node's refusals over 100 ms
(200 ms in the final benchmark).

Ten bursts each. Cells hold the median, then the worst.

| `frame_gap`, `write_gap`, repairs | `most_refusing_ms` | `apply_to_serve` p99 in those 100 ms | Slowest acknowledgement, ms |
|---|---|---|---|
| 0.2.0: 18 µs, 450 ns, no pace (`all_serving_ms`) | 27, 38 | | 17 |
| Commits paced: 18 µs, 450 ns | 40, 128 | 21 ms | 20 |
| Also `repair_slot` 54 µs | 17, 48 | 14 ms | 18 |
| 9 µs, 550 ns, `repair_slot` 72 µs | 6.6, 13 | 541 µs | 20 |
| 9 µs, 550 ns, `repair_slot` 100 µs | 4.1, 12 | 492 µs | 33 |
| Repairs spaced by their writes: 18 µs, 450 ns | 24, 34 | 7.5 ms | 18 |
| The same: 10 µs, 550 ns | 3.6, 6.9 | 463 µs | 22 |
| **The same, with 3/4 of `write_gap` between frames:** 18 µs, 550 ns | 2.7, 11 | 393 µs | 19 |
| 14 µs, 600 ns | 1.3, 3.6 | 348 µs | 19 |

- Pacing commits alone gained nothing, which I had not expected. The repair frames cost the cores as much as the writes did.
- A longer `repair_slot` would also slow the repair of a replica that is refusing meanwhile. So only repairs that a commit waits for are spaced.
- The lab's 450 ns was wrong: its slowest cores cannot hold 2.2 million writes/s even for 25 ms. It now uses 570 ns, between the last two rows.
- At 550 ns the calm p50 rose from 78 to 100 µs. While writes came at their pace, each frame's gap was the last one's plus `frame_gap`.
  With 3/4 of `write_gap` the gap settles, and p50 was back at 71 to 88.

The price is the writers'. Their backlog clears over about 70 ms, not at once, and such a lab takes 1.75 million writes/s where it took
2.0 million and refused 4% of reads. We chose it because a refused read blocks a trade, and a late acknowledgement does not.
`write_gap = 0`, the default, is the other choice, and release 0.2.0 is its code.

The pace is a setting, and does not carry to other hardware. On an older EPYC, 0.2.0 and this code ran in turn, three labs each. The
median `all_serving_ms` of eight bursts was 67, 91 and 50 before, and 28, 50 and 20 after. The worst was 263 before and 323 after.
In calm, the p50 of six runs was 97 to 152 µs before and 49 to 150 after.

## Closer frames: taken, then undone

Short gaps between frames [had given the worst runs](applying-faster.md#how-far-apart-should-frames-be), as any backlog then
overran the slow cores. With backlogs paced I tried them again, in turn on one lab, with 570 ns and 1 million reads/s.

| `frame_gap` | `apply_to_serve` p50 in each 2 s run | Refused |
|---|---|---|
| 18 µs | 72, 72, 61, 56, 55 | 0.01–0.22% |
| 14 µs | 66, 63 | 0.15–0.27% |
| **12 µs** | 61, 60, 49, 51, 49 | 0–0.34% |
| 10 µs | 61, 56 | 0.01–0.04% |
| 8 µs | 61, 74 | 0.30–0.43% |

The last three runs of 18 and 12 µs were on a second lab. At 12 µs, twenty bursts gave a `most_refusing_ms` of 0.6, and 7.4 at worst.

I chose 12 µs on those 2 s runs, and that was wrong. A ten-minute run with `ONCE` refused 6.8% of reads, where 0.2.0's had refused 1.6%.
When the host slows a core, closer frames fill it, and it stays behind for seconds. Yielding in every backlog (below) seems to have added to it.
Runs of 10 to 13 s with `ONCE`, each on a new lab, within a quarter of an hour:

| `frame_gap` | Yields with a backlog | Refused, % |
|---|---|---|
| 0.2.0, between the others | Never | 0.4, 1.6, 1.3, 1.0, 2.0, 1.6, 0.4 |
| 12 µs | Always | 4.1, 6.0, 9.5 |
| 12 µs | From 1 MiB | 6.2, 0.3, 9.9 |
| 18 µs | Always | 3.7, 2.5, 7.1, 0.7 |
| **21 µs** | **From 1 MiB** | 0.5, 0.3, 0.3 |

The last row changed both, so their shares are not known. The median was back at 71 to 78 µs. The gap [now adapts](frame-spacing.md).

## The simulator

It had never run with `write_gap`, since that limit was outside the protocol. With it, 46 of 6,000 runs made no progress. Its clients
gave up after four election timeouts and sent everything again, to a primary whose queue was already longer than that. I blamed the clients, and
made them allow for the pace.

A review showed that the product was at fault, and had been in 0.2.0. A repeated `ONCE` took as much from the pace as a new write. Four
Python clients with the default timeouts sent 16,000 writes each to a lab with `write_gap` at 150 µs. All four ended in `Unavailable`, two with
no answer at all. Now only what reaches the log counts. They finish in 9.6 s, which is the pace, and 26,000 seeds pass with the impatient clients.

The review found three more stalls, each with a test that failed first:

| Stall | Cause | Now |
|---|---|---|
| A backlog of commits never ended under single writes | A quarter of one write rounded to none, and so did a part of 128 bytes | Costs are times |
| A large gap was asked for late by the length of a pause, and never with `repair_holdoff = 0` | A silence was added to every wait, even one that began after it | It delays a request by three hold-offs at most |
| A replica never got its turn at a voter's snapshot | The turn waited for all transfers, and a replica with chronic loss follows a log for good | It waits for log transfers only ten times `transfer_idle` |

## One request too many

One burst in 30 at the plain replicas drew 18 requests, not 5. I blamed a stall of the primary, whose next stamp would end
every replica's wait at once, and made such a silence count for little. The next hundred bursts still had one of 20.

The clue was that those bursts also resent 13 or 14 more frames: twelve unicasts and a broadcast, the rule for a small loss. A scout had
asked only for the committed part of its gap. The last frame or two were left over, and passed for private loss. Slowing the standbys'
confirmations made it common. Twelve bursts each, at 500,000 writes/s:

| Confirmations delayed by | Requests, asking for the committed part | Asking for the whole gap |
|---|---|---|
| 60 µs | 4 to 24 | 5 |
| 150 µs | 4 to 26 | 2 to 5 |
| 400 µs | 16 to 33 | 3 to 5 |

The rule for a stall stayed. No lab run has shown the storm that it prevents; a unit test shows the early request.

## A paused replica's neighbours

While one replica of 64 caught up, the others' p99 rose by 73%. It kept its core until it had nothing left to apply, and its two
neighbours are 3% of the samples. A replica that is 1 MiB behind now yields after each 16 KiB. In six series of pauses
the others' p99 rose by 4, 7, 7, 10, 12 and 25%. Only the 4 and one 7 had the threshold; the rest yielded in every backlog.
