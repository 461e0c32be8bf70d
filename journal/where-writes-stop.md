# Where each rate stops

**Problem.** 0.5.0 missed most of its targets for rates, and several misses had no profile: fills of ten adds, turnover, 16 replicas, crowded cores, and the median of `send_to_serve`.
This entry has those profiles, and what was tried against each. **The rates are still missed.** Three small changes gained about 7% together.

## Method

All runs are on a shared 32-core EPYC virtual machine (family 26), with 1 million keys and disks in memory, after the log rings had been touched. Variants took turns for 8 to 50 ms
within one saturated run, as in [the earlier round](spacing-confirmations.md#method). Compare only within a row.

A build failed once, so seven "variants" ran the same code. Their rates differed by 7% from the lowest to the highest, with turns of 30 ms. Turns of 8 ms were used after that,
and I believed a gain only if it came back in another lab. Profiles are `perf`'s timer samples, since the machine has no counters.

## The host sets the spread, and the slowest core sets the rate

Every node applies the same log, yet in one run eight nodes took 346, 389, 574, 597, 415, 407, 229 and 465 ns for a write. A replica that falls behind refuses, so the pace follows the 597.

| Guess | Test | Result |
|---|---|---|
| The cost follows the core | The eight nodes changed cores every 150 ms. | **Yes.** Four cores took 367 to 408 ns for a plain replica and four took 273 to 354, whichever node ran there. On the same core a standby took 30 to 78 ns more. |
| Cores that work together could be neighbours | A line was passed between each pair of 28 cores. | No. They lie in 13 to 16 groups, with 60 ns within a group and 260 between, and the groups changed within a second. |
| Our own idle loops take a shared physical core | 16 or 64 `pause` instructions in each idle turn, not one | No: 1.77, 1.75 and 1.78 million writes/s. A loop of additions took 1.1 to 1.5 µs on every node's core, slow or not. |
| Some tables have huge pages on the host | The time of a TLB miss in each 2 MiB of each table | No. Only 10 to 28% of each table has them, and that did not follow the cost. The rest needs a walk for each 4 KiB. |

With the median core's cost, the labs of 8 replicas here would hold 2.3 to 2.9 million `trading` writes a second, where most held 1.6 to 2.2. The sequencer, at 305 to 490 ns on such cores, is then the limit as often as not.

## The profiles

Shares of the busiest core, in %. Over half of "prefetching" is the wait for the first line of each entry's page. The rest of each row is polling and each turn's fixed work.

| Load and core | Prefetching | Decoding | Patches | Puts and removals | Receiving | Confirming, or the switch | Yielding |
|---|---|---|---|---|---|---|---|
| `trading`, a standby | 21 | 10 | 12 | 8 | 11 | 10 | |
| Ten adds, a standby | 29 | 10 | 16 | 0 | 12 | 11 | |
| Turnover, a standby | 12 | 7 | 0 | 28 | 17 | 12 | |
| `trading`, one of 16 replicas with its switch thread (the median core) | 16 | 5 | 8 | 5 | 5 | 24 | 30 |
| Ten adds, one of 16 | 29 | 8 | 14 | 0 | 6 | 23 | 14 |
| Turnover, one of 16 | 11 | 5 | 2 | 16 | 7 | 35 | 18 |
| `trading`, three of 52 replicas with their switch thread | 19 | 7 | 9 | 7 | 6 | 19 | 14 |

- **Ten adds** is 10 changes a write, so 1.2 million writes leave 83 ns for a change, all work included. The slowest core took 93 to 140. The wait for each account's page is the largest part.
- **Turnover** is bound by bytes. A change carries 230, so 3 million changes are 700 MB/s. Carrying, decrypting and storing them took 58% of the busiest core, and 8 replicas held 420 to 580 MB/s.
- **With 16 replicas** a plain replica shares its core with its switch thread, which takes 10 to 13 µs for a full frame. That is the kernel's two copies, from lines that another group of cores holds.
- **With three replicas to a core**, the median core yields for half of its time, and the slowest for a seventh.

The sequencer on `trading`: checking and patching 22%, prefetching 30%, puts and removals 6%, writes decided from their clauses 8%, copying 6%, and 18% idle.

## Each change's own gain

| Change | Measure | Before | After |
|---|---|---|---|
| **An entry is fetched again 20 changes ahead, not 4** | Slowest standby on `trading`, ns, in two labs (14 ahead in the first) | 562, 532 | 534, 506 |
| | The same on ten adds | 1,055, 1,075 | 934, 1,001 |
| **A batch that differs from its draft is put together in one warm buffer**, and copied back. It went to one of 256 buffers that the node's thread had read last. | Sequencer, ns, in two labs | 494, 493 | 480, 471 |
| **The clauses of a write that differs are fetched at once** | The same | 494, 493 | 484, 478 |
| All three, with 8 ahead | Million writes/s, and the sequencer's ns | 1.59, 493 | 1.70, 455 |

A patch had still waited for its value for 4% of a replica's time, though it had been asked for twice. Four changes take less time than one miss. Thirty ahead is no better than twenty.
I had tried a longer distance [in the sequencer](deciding-in-place.md#what-did-not-help), where it gains nothing, and wrongly took that to hold for the applier.

## What did not help

`experiments/prefetch-distances.patch` and `experiments/fetch-frames-while-applying.patch` have most of these.

| Try | Result |
|---|---|
| Fetching the next frame a few lines at a time, while applying | 1 to 2% on `trading`, and 5 to 8% on turnover. It ties the link to the applier's inner loop. |
| Fetching a removed entry whole, since the next put takes its cell | 3% better on turnover, and 3% worse on `trading` |
| A standby logs only what it has applied, so that the log's thread takes no lines from it | 1 to 4%, for later acknowledgements |
| Fetching a frame into the second-level cache only, or past the caches | No change |
| Only the late prefetch for an entry's other lines | 10% worse on ten adds at 10 ahead, and no better at 20 or 30 |
| The late prefetch for a patch's last line too, or for a record's first changes | No change |
| Preparing 6 or 24 KiB ahead, not 12 | No change |
| The sequencer fetches again 12 or 20 steps ahead, not 6 | 0 to 6% worse |
| The sequencer fetches an entry's other lines only then | 10 to 27% worse |
| Client threads mark the writes that may differ, so that their clauses travel early | 3% worse |
| Batches of 16 or 24 KiB, not 8 | The node's thread 6 to 11% better, and the sequencer 6 to 8% worse |
| A deeper queue for each connection, or for the sequencer | No change |

On crowded cores, with `fields` and 52 replicas:

| Variant | Million writes/s | Refused | Mean age of a replica's proof, µs |
|---|---|---|---|
| As built, at the widest gap | 1.65 | 0.66% | 374 |
| A fixed gap of 50 µs | 1.45 | 0.30% | 247 |
| A fixed gap of 15 µs | 1.16 | 0.51% | 263 |
| A pace 15% above the reported capacity | 1.61 | 1.4% | 390 |
| A capacity averaged over eight times as long | 1.63 | 0.21% | 370 |
| An aim of 300 µs | 1.60 | 0.71% | 385 |

I had suspected the pace of holding these cores back, since one run with a 15 µs gap held 1.41 million with `apply_to_serve` p50 49 µs, just after one with the usual gap held 1.24 with 174.
That was the host. In turns, no higher pace gains anything, so the slowest core is full. **At 1.5 million writes a second it needs the wide gap, and that is why the 50 µs are missed.**

## Readers on the replicas' cores

With readers on the crowded cores, the writes fell to a fifth and 13 to 18% of reads were refused. I had blamed the pace, for taking a reader's turn for a backlog. No aim or gain changed it, nor did shorter turns for the readers.

The time between each node's turns showed the cause. On most cores it was 30 to 50 µs, but on two to four it was 100 to 1,300, and the reader had half of every core. The lab and the benchmark were in different sessions, and
the kernel's `autogroup` splits a core equally between sessions, whoever yields. On a fast core the replicas spun away what they did not need of their half. On a slow one they needed more than half, and never caught up.

| 52 replicas, 16 million reads/s offered | Million writes/s | Million reads/s | Refused | The longest mean time between turns |
|---|---|---|---|---|
| Two sessions, five runs | 0.24 to 0.34 | 10.2 to 11.6 | 13 to 18% | 240 to 1,308 µs |
| **One session**, one run | 1.11 | 8.8 | 0.17% | 91 µs |

This was the lab's fault, and the product gains nothing. `lab up --share-session` now keeps the lab in its caller's session, and the benchmark stays there too. The cores are full either way, so reads make room for the writes.

## The median of `send_to_serve`

With 8 replicas and four writers on 28 cores, in µs at p50. The parts are differences of medians.

| Writes/s | Until the primary admits it | Until it is committed there | Until a replica serves it | In all |
|---|---|---|---|---|
| 750,000 | 66 | 50 | 17 | 133 |
| 1.5 million, in a lab that holds 1.6 | 1,300, waiting for the pace | 129 | 66 | 1,507 |

At 750,000 the first part is a turn of the load's writer (21 µs) and one of a client thread (29 µs), each waited for and then taken. Most of a writer's turn is the kernel's TCP, on lines that the other
end's core holds. A send in the lab's switch takes about 6 µs for the same reason, and a write needs three in turn. So 90 µs is out of reach here at half of the rate. At the whole rate the slowest standby is over 85% busy,
and any slow spell of its core becomes a queue. Narrower gaps made that worse: 1.47 million held at 40 µs, and 1.21 at 10.

On 28 cores, two standbys share a switch thread, which is 97 to 99% busy at any rate, since frames come as fast as they are confirmed. Those two once refused for 700 ms at 100,000 writes a second.
Two late standbys are tolerated, so the gap did not widen. This probably explains the 17% that one earlier run of 30 s refused on such a lab. On 32 cores each standby has its own thread.

## Overload

Each saturated run above is an overload, so those profiles hold for it. What it misses are tails: the share refused, and a write on an idle connection within 1 ms. In three overloads of 52 replicas with `fields`, that write took
836/7,143, 455/2,064 and 492/4,391 µs, and `apply_to_serve` alone took 356/3,867, 215/4,588 and 236/3,572. So most of its tail comes after the primary, where a full core has no time to make up a stall.
The first and third runs still had [the observer on a scrub's core](long-pauses.md#the-stalls-at-64-replicas). Of the variants in the table above, a longer average and a narrower gap refused less, in one run. The second costs an eighth of the rate, and the first was not confirmed.

## What is left

Nothing in these profiles is large and avoidable. The first touch of each page is the host's 4 KiB pages, and the [log of addresses](cost-of-a-replica.md#a-log-without-keys) bounds what decoding, hashing and the index can give.
A second applying thread might halve the rest, but needs a core for each replica, which this lab does not have. The next measurement should be on separate machines with a hardware switch.
