# The figures of 0.8.0

## After the first fixes

Release 0.7.0 (2d834ba) and 85f8264 ran in turn, three times each, on a 32-core EPYC. Each lab had 8 replicas and `--memory 768MiB --memory-disks 6GiB`.
Each run had `--workload trading --mix 43,27,19,11 --seed 1093 --skew 0.97 --seconds 4`, on which nothing was tuned. No answer was wrong.

The host withheld 10 to 18% of the processors' time, so these figures **cannot show a cost of less than about half**. They are kept because they were taken.

| Run | Figure | 0.7.0 | 85f8264 |
|---|---|---|---|
| 500,000 writes and a million reads offered | Thousand writes/s | 124, 307, 489 | 439, 490, 453 |
| | Refused, % | 95, 78, 43 | 68, 56, 38 |
| 100,000 writes, and 300,000 reads over RESP | Thousand reads/s | 204, 150, 230 | 142, 162, 276 |
| | Refused, % | 31, 48, 23 | 53, 42, 8 |
| 5 million writes offered | Thousand writes/s | 558, 410, 828 | 358, 456, 927 |
| | Refused, % | 41, 55, 14 | 58, 52, 11 |

That commit lacks the libraries' later fixes, among them K914, which slows a mirror's writes.

## After the changes of format

Release 0.7.0 and 8987ad1 ran in turn, three times each, on a calm 32-core EPYC, with the labs of [the manual](tables-0.8.0.md#method).
Each run had `--workload trading --mix 41,29,18,12 --seed 2027 --skew 0.96 --seconds 4`, on which nothing was tuned. No answer was wrong.

| Run | Figure | 0.7.0 | 8987ad1 | Ratio of medians |
|---|---|---|---|---|
| 8 replicas, paced | Median lag, µs | 117, 135, 105 | 143, 135, 143 | 1.22 |
| | p99, µs | 352, 315, 258 | 328, 295, 664 | 1.04 |
| | Refused, % | 0.05, 0.18, 0.03 | 0.02, 0.07, 0.20 | |
| 8 replicas, paced, real disk | Median lag, µs | 120, 117, 122 | 143, 137, 97 | 1.14 |
| | Median acknowledgement, ms | 1.5, 1.8, 2.5 | 2.0, 2.5, 2.1 | 1.17 |
| 8 replicas, top rate | Million writes/s | 1.26, 1.22, 1.35 | 1.24, 1.10, 1.06 | 0.87 |
| Five nodes, top rate | Million writes/s | 1.94, 2.08, 2.06 | 2.00, 2.17, 2.18 | 1.05 |

So the fixes cost about an eighth of the top rate where each standby has one thread, and about 20 µs of median lag. With appliers, no cost shows. Which fix costs what was not timed.
An earlier set of runs, at f9cfd70, had a median lag of 156 to 166 µs. Half of that rise was the benchmark's own (K1200).

With 30 million keys and six nodes, a plain replica stopped in 0.3 s under 0.7.0, and in 1.6 to 2.1 s under 8987ad1, which copies its table then (K204).
**That lab gave no rate under 8987ad1.** In all three runs the benchmark found no primary for 10 s, while 0.7.0 carried 0.68, 1.26 and 1.42 million writes a second.
Its five voters shared 79 GB of disk, which is far less than they require. A later run showed that disk full, with 57 GB of files, since a voter now holds the room for its next checkpoint (K264). So this size has yet to be timed.

## After the fixes of stalled threads and flow control

Release 0.7.0 and 2f564f7 ran in the same way, with `--seed 2029`, on a somewhat busier host. No answer was wrong.

| Run | Figure | 0.7.0 | 2f564f7 | Ratio of medians |
|---|---|---|---|---|
| 8 replicas, paced | Median lag, µs | 120, 127, 122 | 156, 176, 145 | 1.28 |
| | p99, µs | 541, 1,278, 348 | 598, 2,851, 639 | 1.18 |
| | Refused, % | 0.24, 0.47, 0.01 | 1.37, 0.07, 0.08 | |
| 8 replicas, top rate | Million writes/s | 1.12, 1.15, 1.11 | 0.96, 0.96, 0.94 | 0.85 |
| Five nodes, top rate | Million writes/s | 1.92, 1.60, 1.90 | 1.64, 1.69, 1.80 | 0.89 |

The five nodes have applier threads, which now read a copy of each record (K993). That may be their loss, but the ranges overlap. The tag after each of a library's commands (K180) is in none of these runs.

## The release

Release 0.7.0 and 23d026e ran in turn, three times each, on a calm 32-core EPYC, with `--seed 2039 --skew 0.95 --mix 42,28,17,13`, on which nothing was tuned. No answer was wrong. [The manual of that release](tables-0.8.0.md) has every run.
Only the fixes of K1280 to K1284 came later. Of those, K1282 touches the path of a refused write.

| Figure | Ratio of medians |
|---|---|
| Top rate with 8 replicas | 0.90 |
| With five nodes | 1.01 |
| With 16 replicas | 0.98 |
| With 64 replicas | 1.12, within the runs' range |
| Writes under the whole load on 64 replicas | 0.88 |
| Writes carried between fail-overs | 0.80 |
| Median lag with 8 replicas | 1.11, and 1.22 on the real disk |
| A local check by range, 16 in a call | 1.12 |

The real disk gave 0.7.0 a top rate of 1.23 million writes a second in the very first run, and under half of that later. So the disk slowed, and that row compares little.
One run of the fail-overs under 23d026e was ended by the limit of 60 s that the script had set, and printed nothing. The other five took 47 to 55 s. Whether it was only slow is not known.
Which fix costs what was not timed.
