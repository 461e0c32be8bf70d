# Client libraries

## A write that leaves its number unused

`FULL` and `ERR` do not use up a `ONCE` number, so every write pipelined behind one gets `OUTOFORDER`. Three
answers were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Renumber the writes behind it and send them again | An abandoned connection can still deliver a write under its old number, and it would then be applied twice. |
| Fill the hole with an empty write | The filler can itself be `FULL`, when it needs a new page of receipts. Each `FULL` would also resend the whole window. |
| Report the writes behind it as `skipped` | Chosen. No write overtakes a refused one, so "request n is input record n" survives a full table. |

Numbers are still used again afterwards, so a narrow race with an abandoned connection remains. The manual states it.

## Speed

Measured with `testing/cluster/clients/workload.{cpp,py}`, which check every outcome and every final value. Keys are drawn
with a chance near 1/k. The lab had five voters with `--idle sleep` and `timers.scale=20`, on 20 cores of a
32-core machine that was busy with other work, so wall-clock rates vary widely. Rates are a second.

| Library | Keys | Value | Load average | Pipelined `PUT` | Pipelined `ADD` | Keys read, 256 a call |
|---|---|---|---|---|---|---|
| C++ | 1,000 | 8 B | 41 | | 1.9 to 3.2 M (6 runs) | |
| C++ | 1,000 | 8 B | 66, 86 | | 0.66 M, 1.11 M | |
| C++ | 1,000,000 | 400 B | 66, 86 | 516 k, 312 k | 0.66 M, 1.06 M | 1.8 M, 3.8 M |
| C++ | 500 | 256 KiB | 66, 86 | 2,281, 598 | | 1,204, 1,122 |
| Python | 1,000 | 8 B | 66 | | 219 k | |
| Python | 100,000 | 400 B | 66 | 245 k | 233 k | 399 k |
| Python | 500 | 256 KiB | 66 | 1,793 | | 1,314 |

The C++ workload used 0.22 to 0.30 µs of CPU for each `ADD` on 1,000 keys, whatever the load. It was idle for most
of the slow runs, waiting with a full window of 8,192. I suspected the disk, but data folders on tmpfs (2.3 to 2.5 M)
were no faster than on disk (1.9 to 3.2 M), which leaves contention for cores as the likely cause.

Python is bound by its own CPU. Building a one-clause `Write` took 0.94 µs through one generic encoder, and 0.51 µs
with an encoder for each type and cached verbs and offsets. Pipelining it takes another 2.4 µs, about a quarter of
that in redis-py's reply parser.

## The C, Java and Python interfaces

`benchmarks/bindings ACCOUNTS 500000`, in nanoseconds a call from one thread, with every answer checked. A write has two clauses, and a read takes
8 bytes of each of three keys. The two figures for a million accounts are two runs.

| | Pipelined write, 1,000 accounts | A million | Local read, 1,000 accounts | A million |
|---|---|---|---|---|
| C | 1,570 | 748, 1,132 | 273 | 461, 527 |
| Java | 2,205 | 1,470, 1,968 | 985 | 1,288, 1,481 |
| Python | 6,081 | 4,921, 6,332 | 7,820 | 5,794, 7,165 |

A remote read took 48 to 107 µs in all three, which is the round trip to a client thread that sleeps.

The worst gap was Java's local read, at 2,363 ns against C's 318 (300,000 accounts). It crossed into C nine times: for the read, the result's fields,
the array of values, and each value and each number. With one call that copies the whole result, and small numbers decoded in Java, it took 1,247
against 500. Python's was left as it is.
