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
