# Making 64 replicas hold 1.5 million writes a second

**Problem.** After [the first round of pacing](pacing-and-shared-cores.md), 64 replicas at 1.5 million writes/s refused
17 to 45% of reads, with a p99 of seconds. Three replicas share a core, and each spent about 110 ns on a write.

All figures are from one shared 32-core EPYC virtual machine. Its cores differ: in one run, prefetching took from 15 to 34%
of them. Lab figures are single 2 s runs of `fields` with 1 million reads/s, in µs (p50 / p99).

## One core, three tables

A throwaway loop applied the benchmark's own writes, 72 to a record, to three tables of 1 million keys on each of 6 to 12
cores. It gave the same 110 ns as the lab, so the cost was not the kernel's.

| Version | Prepare + apply, ns |
|---|---|
| No prefetching | 12 + 428 |
| Release 0.1.0 | 60 + 50 |
| Prefetches in short loops | 42 + 49 |
| Also keep each entry's offset, so that applying skips the index | 42 + 37 |
| **Also hash three blocks with no masks, and fetch four steps ahead while applying** | **51 + 27**, with general key and patch sizes |
| Release 0.1.0 on 100 keys, all in the cache | 17 + 33 |

The last row was the surprise. I had blamed memory alone, but nearly half the time was instructions: about 230 for a patch, most of them the state hash.

What did not help:

- Comparing two index slots with no branch: 7 ns slower.
- Touching every entry's first line before the others, or other prefetch hints: no change. For readers it was worse,
  19 million reads/s against 23.
- **Packing the hot keys together.** The time piles up on the entry's prefetch, and this host seems to back memory with
  4 KiB pages, so I expected the page tables' cache misses to fall by two thirds. Loading the keys hottest first gave
  76, 76 and 83 ns against 77, 80 and 78. So nothing was built to move hot entries.
- Receive rings of 64 frames, which stay in the cache: about 2% of a core.
- Clang 19 in place of GCC 12: no clear change.

A kept offset is safe only while no cell has been freed, since a freed cell keeps its key. The table counts them, and a patch
with an older hint searches again. Heavy deleting therefore runs at the old speed. The first version missed a cell that could not be
freed because of damage elsewhere, so the next patch went to the abandoned copy.

## Backlogs

Faster applying took refusals to 8%. The rest came in bursts. Every half second a memory-reclaim thread of this machine took
the primary's client core for 15 ms. The backlog then left at 3 million writes/s, faster than the slowest cores apply, and
they stayed behind for 40 to 100 ms.

So `write_gap` now also paces the writes that the primary takes. The writer waits longer after a stall, and replicas keep
serving. It is zero unless replicas share cores. The lab also leaves one spare core idle, because the benchmark's auditor had been
taking 15% of its reader's core. These two changes took refusals to 0.03%.

## How far apart should frames be?

A commit mark rides on the next frame, so a shorter gap shows writes sooner. But each frame costs a core about eight
context switches and three copies.

| `frame_gap`, `write_gap` | `apply_to_serve` | `sequence_to_serve` p50 | Refused |
|---|---|---|---|
| 27 µs, 400 ns | 90 / 291 | 168 | 0.03% |
| **18 µs, 450 ns** | 73–80 / 299–418 | 156–162 | 0.13–0.49% |
| 10 µs, 400 ns | 57 / 324 | 122 | 0.26% |
| 9 µs, 405 ns | 65–76 / 1,573–54,002 | 129–195 | 1.4–3.2% |
| 6 µs, 500 ns | 71, 91 / 6,750, 360 | 135, 197 | 2.2%, 0.4% |

The short gaps gave the best single run and the worst ones: a slow core has no time left. No gap reaches 35 µs, so I chose the
one that refuses least without giving up more.

The idle core cost the voters one of their two switch threads, and about 20 µs of `sequence_to_serve`. Giving each voter a switch thread on
its own core was no better (55 / 463, and 122 from numbering, at 5 µs and 400 ns). It is
`experiments/worker-on-voter-core.patch`.

## The primary

At 3 million writes/s a fifth of the sequencer's time was stores to the outcomes and the log, whose lines other cores had last used.
With those prefetched, `Sequencer::run` fell from 36% of the core at 2.77 million writes/s to 16% at 3.27 million. The short
prefetch loops and an inline key comparison took a fill from 447 to 356 ns in `store_benchmark`.

The outputs were first prefetched at every clause, and now once a burst. In five rounds of `store_benchmark` the median fill went from 363 to
349 ns, and the other workloads stayed within their noise. That benchmark has one core, so it cannot show the misses that these prefetches hide.

## Against release 0.1.0

Commits a35f6f0 and d0c6b4d in turn, on an older 32-core EPYC without AVX-512 that ran nothing else. Three 3 s runs each, with 1 million reads/s.

| Replicas, writes/s | 0.1.0: `apply_to_serve` p50 | p99 | Refused | Later: p50 | p99 | Refused |
|---|---|---|---|---|---|---|
| 16, 1.5 million | 11, 10, 11 | 53, 38, 51 | 0–0.02% | 9, 10, 9 | 33, 35, 37 | 0 |
| 64, 500,000 | 51, 46, 50 | 459, 860, 3,998 | 0.2, 0.5, 0.8% | 34, 34, 33 | 266, 126, 172 | 0.06, 0.01, 0.2% |
| 64, 1.5 million | 240, 184, 100 | 74, 195, 58 ms | 17, 7.9, 4.0% | 123, 101, 139 | 565, 422, 1,491 | 0.8, 0.4, 1.7% |

At 64 replicas and 1.5 million the median is no clear gain, and the tail and the refusals are. At 500,000, `sequence_to_serve` did not
improve (77–94 against 84–88), since the voters lost a switch thread. Four connections of `fills` went from 0.72–0.86 million a second,
with 9 to 13 elections a run, to 1.46–1.50 million with none.
