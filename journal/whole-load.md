# The whole load on 32 cores

**Problem.** No release had held 1.5 million `fields` writes and 20 million reads a second on 64 replicas. On 32 cores, 0.6.0 held 0.3 to 0.65 million writes beside 11 to 18 million reads.
Three replicas, a thread of the switch and a reader shared each of 20 cores.

**Result.** The faster kind of host now holds both rates, in runs of seconds. The slower kind does not, because its memory is too slow. No run of a full minute was made.

The hosts are 32-core EPYC virtual machines of family 26 (**faster**) and family 25 (**slower**). Rates are in millions a second, and lags are medians in µs.
*Send* is `send_to_serve`, and *apply* is `apply_to_serve`. Unless a table says otherwise, a cell is one run of 0.8 to 1.5 s with the logs in memory, so only large differences mean anything.
No run had a wrong answer. `experiments/crowded-cores.patch` has the variants behind switches.

These are three runs of 6 s of `benchmarks/targets whole-load` on the faster host, with a real disk. All held 1.50 million writes.

| Reads | Served | Refused, % | Outages, % | Send | Its p99 | Apply | Its p99 |
|---|---|---|---|---|---|---|---|
| By range | 20.00, 19.96, 19.99 | 0.009, 0.208, 0.041 | 0.03, 0.31, 0.18 | 139, 121, 129 | 24,904, 6,488, 11,928 | 67, 50, 52 | 262, 307, 240 |
| Whole | 20.00, 20.00, 19.92 | 0.002, 0.013, 0.395 | 0.06, 0.10, 0.66 | 184, 141, 162 | 631, 5,964, 22,020 | 93, 61, 71 | 287, 223, 565 |

The aims were under 0.1% refused, a send of 200 and an apply of 50. In the two runs that refused more, bare loops lost 0.48 and 0.76% of their time to stalls. The long tail of send was not traced.

## The budget of cores

A bare skeleton, with the same sockets and cipher but no log, repair or clients, gave the roofline. It met both rates on 29 replica cores, 33 to 36 µs after the commit, and missed 50 µs at p99 even there.
These are the replicas' cores on the slower host.

| Work, in cores | 0.5.1, at 0.7 writes and 10.4 reads | The same at the whole load (estimate) | Roofline | With rounds, at 1.24 and 11.2 by range |
|---|---|---|---|---|
| Reading | 5.2 | 10.3 | 4.6–6.6 | 5.7 |
| Drawing and checking reads | 1.8 | 3.6 | 0 | 1.2 |
| Applying | 4.1 | 9.0 | 4.1–6.4 | 6.4 |
| Context switches | 3.6 | 3.6 | 3.4 | 2.8 |
| The switch | 2.6 | 3.5 | 2.8–3.5 | 2.9 |
| Decrypting | 1.0 | 2.2 | 1.3–1.7 | 1.3 |
| Protocol | 1.7 | 2.0 | 0 | 1.7 |
| **Sum** | **20** | **34** | **16–22** | **22** |

Scaled to the whole load, the last column needs about 30 cores, and the lab can free 23. Its largest items wait for memory: `prefetch_entries` takes 2.95 cores, `fetch_all` 2.2 and `patch_run` 2.1.
Verifying only a range's own lines later removed `check_of`, which took 1.6. Drawing and checking cost 110 ns a read, or a fifth of the reader's time.

## Rounds, readers and flow control

Each row adds to the one above. This is the faster host, with two standbys to a core. All rows held the writes.

| Change | Reads by range | Refused, % | Apply | Send | Whole reads | Refused, % | Apply | Send |
|---|---|---|---|---|---|---|---|---|
| None | 16.4 | 3.38 | 141 | 434 | 16.2 | 0.05 | 152 | 496 |
| Readers keep to their core's tables, and share a schedule | 19.9 | 0.48 | 115 | 324 | | | | |
| The reader comes last, and stays until the next frame | 19.8 | 1.03 | 100 | 299 | 20.0 | 0.07 | 125 | 451 |
| Flow control leaves out a replica's rest | 20.0 | 0.03 | 82 | 225 | 20.0 | 0.00 | 91 | 266 |

The slower host separates the first two. Keeping to a core's tables raised the reads from 7.2 to 9.8 on 20 cores, and from 11.3 to 13.3 on 22. The shared schedule raised them to 10.1 and 14.0.

**The reader holds the core, and not the switch.** In the skeleton the switch's thread waited for each frame, which would leave a catch-up one turn for each. Now the switch only shows its turns and its count of frames in shared memory.
A lab without such readers takes turns as before. The reader finds its place in the round from those times, and naps to move. It was out of place in about one round of 250.

**A replica rests while it has no frame to read and nothing to apply.** Flow control had counted all the time between two turns as work, so a reader that used spare time made replicas look full.
An earlier form, which reported only a queue, refused 5.6, 16 and 46% of reads in an overload. So the primary now says when it holds writers back, and followers then count all the time again.

**A shared schedule flatters the share refused,** since a stalled core makes fewer reads. So a reader makes a batch in every 250 µs even if its core has no time, and the summary prints the observer's `outages` too. The observer polls all nodes alike.

## Seating

This is the faster host, with all of the above. Cells hold apply / send.

| Standbys | Replica cores | By range | Whole | No reads |
|---|---|---|---|---|
| Two to a core, with their switch thread | 23 | 68 / 236, 62 / 211 | 69 / 227 | 55 / 203 |
| Two to a core, and a core for their switch thread | 22 | 71 / 147, 83 / 182 | 121 / 240, at 19.7 reads | 35 / 115 |
| **Two have a core each with a switch thread, and two join the replicas** | 23 | **52 / 121, 66 / 152** | **71 / 162** | 37 / 115 |

I had expected pairs to do. They add about 80 µs before the commit, probably because a confirmation leaves the core only after both have applied. `apply_to_serve` hides that. A commit needs only two standbys, so two quick ones are better than four slow ones.
The old seating was not run in this series. On the slower host, with no other change, it held 0.76 writes and 9.7 reads, against 0.73 and 11.9.

## Overloads

Old and new took turns on the slower host, three times, for 2 s with 300,000 keys and 64 replicas. Both had the old seating, except that the new `trading` runs had standbys in pairs.

| Offered | Old writes | New writes | Old refused, % | New refused, % |
|---|---|---|---|---|
| 6 `fields` | 1.37, 1.31, 1.20 | 1.41, 1.43, 1.37 | 0.09, 0.07, 0.12 | 0.23, 0.15, 0.02 |
| 3 `trading` | 0.25, 0.24, 0.26 | 0.26, 0.27, 0.28 | 0.05, 0.06, 0.18 | 0.20, 0.13, 0.12 |
| 3.2 `fields` and 20 whole reads | 0.65, 0.70, 0.67 | 0.75, 0.71, 1.09 | 0.11, 0.06, 0.07 | 0.03, 0.00, 0.00 |
| The whole load by range | 0.79, 0.85, 0.78 | 1.11, 0.76, 1.21 | 0.57, 0.04, 0.04 | 0.01, 0.00, 0.00 |

The writes gain partly at the cost of reads. Those were 8.8, 9.2 and 9.2 against 7.9, 8.4 and 6.6 in the third row, and 10.1, 11.8 and 11.9 against 8.7, 15.4 and 7.5 in the last.
Two new runs of the third row had an apply p99 of over 0.6 s with almost no refusals. That points to a stalled observer, but it was not traced.

At 0.5 writes, where the readers have other cores and only flow control differs, send fell from 205, 205 and 201 to 182, 180 and 176. Refusals rose from 0.02–0.05% to 0.06–0.08%.

## What did not help

| Try | Result |
|---|---|
| Letting late reads keep any frame waiting, in rounds of 110 µs | Replicas looked busy at any pace, and the slower host fell to 0.57 writes beside 20 reads. Rounds of 150 µs held 0.81 writes, and rounds of 80 µs held 1.48. |
| Applying and preparing in one turn | Send was 248 against 225, and 307 against 266. |
| A fixed gap of 60 µs | Send was 229 against 225. |
| Leaving out the rest under a pace too | Send was 1,458, and 0.75% were refused. |
| Fetching the checker's plan earlier | Send was 248 against 266, which is within the noise. |
| Publishing on the primary only when the commit mark leaves | It halves apply and serves no write sooner, so it was rejected. |
| Sending to standbys first | It gained 30 µs in the skeleton, and nothing steady in the product. |
| Other ways to copy a frame to three ports, in the skeleton | `mirred` takes 8.6–9.4 µs, XDP 9.7–9.8, macvlan 9.1–12.1, and a send for each port 12.6–13.2. A hub takes 7.1–7.6, but has no faults for single ports. |
| Rings of 64 frames, in the skeleton | They save 0.5 µs, and lost frames in two runs of three. |
| A frame for each mark, or three cores for the switch alone, in the skeleton | The switch takes 14–19 µs with the first, and the median is 56–65 µs with the second. |
| Cheaper hand-offs | A yield takes 1.7 µs, or 1.5 under `SCHED_FIFO`. A futex takes 5. |
| No cipher, or AF_XDP | The first saves about one core. With the second, the switch takes 16–22% of a core against 12–15%. |

Two changes were kept without a clear measurement of their own: a reader stays with one table for a millisecond (send 238 against 266), and the auditor has a higher priority than the nodes' background threads.
