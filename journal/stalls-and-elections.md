# Why healthy primaries were replaced

**Problem.** Four of about 100 benchmark runs ended in an election that nothing had called for. I suspected the host.

Nodes now count and log each time that their thread does not run for half an election timeout. With that, and
the thread's page faults and context switches printed beside each stall, three causes of our own showed.

**1. The overlay grew without a useful bound.** Four connections of `fills` gave 9 and 10 elections in 2 s, with the primary stalled for
54 to 151 ms each time. It numbered up to 8 KiB for each client thread in a turn and applied 16 KiB, so its own table fell
behind, and the overlay of pending changes had to keep doubling. Fresh memory costs about 27 µs a page here, which fits the stalls' lengths. Each new primary met
the same backlog.

The primary now applies before it numbers more, stops at 100,000 pending changes, and takes that memory (20 MB) when it starts. The same
load then had no election, and held 1.5 million fills a second. The three were not tried apart. The last two are also for
standbys that stop confirming.

Overload showed a second fault once the elections were gone. A turn took a batch from each of four client threads, about half a millisecond, so
proofs of freshness were too old on arrival: at 2.2 million fills offered, 61% of reads were refused. With one budget for the whole
turn it was 0.5%. The price is the peak: 4.4 million `fields` a second against 5.0 (one run each).

**2. The lab had one process's weight for 90 threads.** Standbys stalled for 40 to 136 ms, in multiples of the 4 ms tick, when
another program started. The kernel's `autogroup` gives each session one share, spread over the cores that it uses, so a
poller had about 3% of a stray program's weight. A polling lab now sets its session to `nice` -20. This cause is inferred from the figures and
the kernel's rule: no such stall was traced, and none was seen in the runs since.

**3. Starting.** Nodes fill their tables on every core, which stalls those that have started for 10 to 30 ms. It ends before `lab up` returns.

Nodes also lock their code in memory. This machine reclaims idle pages, and the code for an election is idle until it is needed. That is a
precaution: no stall showed a major fault.

## A wrong figure

`all_serving_ms` after a kill was 62 ms at 500,000 writes/s, and 85 to 155 at 1.5 million. The nodes' own logs showed them serving after 28 to
35 ms. The benchmark counted every refusal that began before the killed process was gone, which takes about 100 ms, so
it usually timed an unrelated millisecond's refusal during the backlog. It now takes each node's longest refusal, as it
already did for acknowledgements. This is a change in the measure, and no gain.

## What the lab's priority broke

The first ten-minute run after cause 2 held only 1.16 million writes a second, with replicas silent for minutes and the observer blocked for
up to 10 s. The benchmark's auditor shares a core with the lab's checkpoints, which now outweighed it, and it holds up the load when it is behind.
Readers on shared cores had fallen from 32 to 23 million a second too. The benchmark now takes the lab's priority. Short runs had not shown
it, since they end before checkpoints run all the time.
