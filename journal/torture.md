# Checking the promises from outside

## The problem

A checker must know the true order of writes without trusting the store's log, must cope with writes whose outcome
nobody learns, and must keep up with tens of thousands of operations a second for ten minutes.

## The design

Every reply carries a sequence number, so no search for a linearization is needed. The checker replays acknowledged
writes in number order on its own model, and checks separately that this order agrees with real time. It was written from
the documents alone. Three things have no number:

| Case | Chosen | Considered, and not built |
|---|---|---|
| A failed guard | It is right if any state between its request and its reply fails that very clause. | |
| A write without `ONCE` and without an answer | Each connection has keys of its own, and a head key that names its last write. A read of the head says how many took effect. | Fencing the connection and bisecting for the number with `UNCHANGED`. Such writes could then share keys, but the verdict would rest on a guard under test, and the search cannot cross a discarded span. |
| A write that was read, then given up at an all-five election | Reads are excused only inside a span and near a time when three voters were killed. They must still balance and agree with each other. | Reading the order from `tidecast changes`, which would trust the log. |

Each client publishes the time of its oldest unanswered request. The earliest of those is a horizon, behind which the
checker replays and forgets. Over ten minutes and 44 million operations, resident memory rose to 298 MB in the first
140 s and never passed 306 MB. That includes the mapped tables.

## Results

On a shared 32-core VM with a load average between 20 and 160, so most runs raised the staleness bound to 3 to 30 ms.
The code changed between runs.

| | |
|---|---|
| Runs | 49, of which 47 passed: 56 minutes, 17 on AF_XDP, 12 at the 1 ms bound |
| Among them | 600 s with 6 replicas; 90 s with 64; 100 s under ASan and UBSan |
| Checked | 102 million acknowledged writes, 121 million served reads |
| Changes of primary, spans given up | About 2,400, and 317 |
| Reads that saw a write later given up | 2,216 |
| Catch-ups from a log, from a snapshot | 1,678, and 1,242 |
| Longest recovery | 21.6 s at the 1 ms bound on the overloaded machine; 0.9 s in the ten-minute run |

The two failures:

- **Seed 100, `recovers`.** At the 1 ms bound, before any fault, with the load average on its way to 160. All nodes were
  at the same number and refused as `silent`. Node 6 served 183 reads of 57,504, but its status flag was never sampled as
  set. Recovery was then judged by reads that were served. That proved weaker: thousands of patient reads
  catch a node that serves for a moment, so the change would have passed this very run. A replica whose bound was set
  just too tight (700 µs at `timers.scale` 20) recovered in 94 ms by reads, and was not seen serving in 2 s, in one run
  of each. The change also let the limit run 500 ms over. Recovery now needs both the read and the flag. Neither shows
  that a node keeps serving; only `useful` looks at rates, and for the whole cluster.
- **Seed 901, `survives`.** Under ThreadSanitizer, a node exited with 66 after `SIGTERM`, for a race between the logger's
  destructor and spdlog's thread. It is probably false, since that library is not instrumented.

## Layouts

Since 0.9.0, guards and sums take only declared integers, so the clauses on integers at any offset of a raw record had to go.

- **Runs share three layouts**, such as `torture:?:?:order`. Layouts of each run's own would keep the keys' old names, but a run that fails or is killed
  would leave them behind, and a cluster holds 256. The price is that only a cluster's first run really adds fields. Later runs send the same declarations, which change nothing.
- **The layout's name ends the key.** A pattern matches whole parts, while listings and feeds choose keys by the first digits of their numbers. With the name last, one prefix still spans records of every kind.
- **Orders replace the raw integers.** Their 15 fields are integers, texts and bytes, mostly unaligned. Six are added during the run, and half of the later whole records leave out a random number of those,
  so sums and guards still meet values that are too short. Sums still leave the range. A stored integer can no longer be text, and a write that tries it gets `ERR` and takes no `ONCE` number, so the torture sends none.
- The checker packs fields itself, from a table of its own, also to turn an export's named fields back into bytes.

## Wrong guesses, and what is not shown

- With at most 96 writes a batch, `--writes 1000000` gave 44,000 a second, since each batch waits for a sync. Batches now
  grow with the rate, which gave 129,000 under the same faults.
- The torture found no safety bug. In the same hour the simulator, the model and the directed tests found several, in code
  that had passed it: they need interleavings that a real cluster seldom meets in an hour.
- The checks are shown to fail on broken histories, and on a running cluster with a foreign write, a replica with too long
  a bound, five rolled-back disks and a killed node. No bug was planted in the nodes for this entry.
