# The figures of 0.7.0

## After line sums, the one evaluator and the table's split

Release 0.6.0 (12b6f23) and 4605ee1 ran in turn, three times each, on an otherwise idle 32-core EPYC of family 25. The host was noisy: it withheld up to 2% of the time, and both commits slowed from run to run.
Every lab had `--memory 768MiB --memory-disks 6GiB`, and every run `--seed 71 --seconds 5 --workload trading`. The new mix, on which nothing was tuned, is `--mix 47,24,17,12`.
"Most" offers 5 million writes a second from two writers, beside 100,000 reads. The paced runs have a million reads. No answer was wrong.

| Run | Figure | 0.6.0 | 4605ee1 |
|---|---|---|---|
| 8 replicas, new mix, 500,000/s | `send_to_serve` p50, µs | 124, 606, 1,245 | 115, 125, 135 |
| | p99 | 463, 4,194, 31,982 | 340, 311, 967 |
| | Refused, % | 0.03, 0.22, 0.28 | 0.03, 0.10, 0.48 |
| 8 replicas, default mix, most | Million writes/s | 1.12, 0.97, 0.87 | 1.29, 1.11, 1.07 |
| | Refused, % | 0.07, 0.13, 0.17 | 0.30, 0.24, 0.54 |
| | Sequencer, ns a write | 880, 1,031, 1,130 | 658, 771, 714 |
| | Standby | 838, 849, 902 | 688, 840, 883 |
| | Plain replica | 596, 575, 669 | 595, 711, 798 |
| 8 replicas, new mix, most | Million writes/s | 0.97, 0.99, 0.66 | 1.15, 1.07, 0.94 |
| | Refused, % | 0.06, 0.09, 0.16 | 0.33, 0.12, 0.60 |
| Five nodes (`--client-cores 4 --log-cores 2 --voter-workers 4`), new mix, most | Million writes/s | 1.05, 1.12, 0.77 | 1.36, 1.02, 1.00 |
| | Refused, % | 0.02, 0.05, 0.01 | 0.26, 0.91, 1.00 |
| 16 replicas (`--spare-cores 8 --client-cores 3`), default mix, 1.5 million offered | Million writes/s | 0.80, 0.84, 0.62 | 0.97, 0.79 (with a needless election), 0.83 |
| | Refused, % | 1.15, 0.22, 0.37 | 0.11, 1.12, 0.58 |

- The tail at a moderate rate is gone, as [the bound on batches](bound-on-batches.md) foretold.
- The top rate rose by only 14 to 23% on the default mix, because the limit moved from the sequencer to the standbys, which are no faster. A plain replica may be slower. The floor for applying is 150 to 220 ns.
- Followers now run saturated at the top rate, which is probably why more reads are refused there. In 0.6.0 the slow sequencer shielded them.

## The whole load on the slower host

Release 0.6.0 and 8fbb2f8 ran in turn on an EPYC of family 25, with 64 replicas and real disks. For 15 s they were offered 1.5 million `fields` writes and 20 million reads by range a second. Neither held that, so writes queued for seconds. [The faster host](whole-load.md) holds it.

| Figure | 0.6.0 | 8fbb2f8 |
|---|---|---|
| Refused, % | 0.40, 0.20, 0.08 | 0.17, 0.004, 0.005 |
| Million writes/s | 0.65, 0.69, 0.71 | 0.88, 0.91, 0.98 |
| Million reads/s | 8.4, 9.3, 10.4 | 8.4, 12.4, 11.0 |
| `apply_to_serve` p50, µs | 260, 256, 238 | 207, 190, 195 |

## With several threads

Release 0.6.0 and 7f32dc8 ran in turn, three times each, on an otherwise idle 32-core EPYC. The labs were as in the first section, with `--seed 83` and runs of 2 to 4 s. The mix, on which nothing was tuned, is `--mix 52,21,14,13`.
The five-node lab of 7f32dc8 also had `--sequencer-cores 3 --applier-cores 2`, and so a sender. The host withheld 1 to 2% of the time from the first 8-replica runs of 0.6.0, and 0.8% from the first paced five-node run of 7f32dc8. No answer was wrong.

| Run | Figure | 0.6.0 | 7f32dc8 |
|---|---|---|---|
| 8 replicas, 500,000/s | `send_to_serve` p50, µs | 631, 614, 129 | 109, 113, 98 |
| | p99 | 2,556, 2,163, 1,245 | 248, 244, 215 |
| | Refused, % | 0.101, 0, 0.011 | 0.006, 0.008, 0.002 |
| 8 replicas, most | Million writes/s | 0.87, 0.80, 1.14 | 1.13, 1.27, 1.20 |
| | Refused, % | 0.10, 0, 0.04 | 0.37, 0.02, 0 |
| | Sequencer, ns a write | 1,133, 1,253, 866 | 685, 576, 497 |
| | Standby | 962, 1,106, 751 | 762, 772, 824 |
| | Plain replica | 719, 684, 694 | 708, 632, 670 |
| Five nodes, 500,000/s | `send_to_serve` p50, µs | 125, 127, 108 | 147, 145, 135 |
| | p99 | 291, 1,786, 240 | 442, 295, 283 |
| | Refused, % | 0, 0, 0 | 0.34, 0, 0 |
| Five nodes, most | Million writes/s | 1.01, 1.12, 1.22 | 2.24, 2.03, 2.18 |
| | Refused, % | 0.001, 0.001, 0 | 0.48, 0.42, 0.32 |
| | Sequencer, ns a write | 976, 889, 786 | 396, 490, 454 |
| | Primary's node thread | 788, 609, 522 | 376, 433, 357 |
| | Standby's node thread | 844, 711, 750 | 312, 350, 348 |
| | Busiest applier | | 381, 306, 322 |
| Five nodes, default mix, `--hot-share 0.7` | Million writes/s | 1.18, 1.15, 1.36 | 2.39, 2.47, 2.54 |
| | Refused, % | 0.03, 0, 0 | 0.18, 0.41, 0.30 |
| Five nodes, `--mix 1,0,0,0 --width 10` | Million writes/s | 0.51, 0.50, 0.54 | 1.16, 1.38, 1.31 |
| | Refused, % | 0.22, 0, 0 | 0.91, 0.04, 0.09 |

- Several threads about double the top rate. The limit is back at the sequencer, and every other stage is within a third of it. Three million writes a second need all of them under 333 ns.
- They add about 20 µs to the median at a low rate, and refuse more reads at the top rate than the 0.1% that is the aim. Neither has been traced.
- With one thread for each stage, the standbys are no faster than in the first section.

The same code was then run at the larger sizes, in turn with 0.6.0. The faster host was noisy during these runs.

| Host | Run | Figure | 0.6.0 | With several threads |
|---|---|---|---|---|
| Family 25 | 16 replicas, 1.5 million offered | Million writes/s | 0.73, 0.73, 0.94 | 0.96, 0.94, 1.01 |
| Family 26 | The same | Million writes/s | 1.06 to 1.32 | 1.44, 0.87, 1.36 |
| | | Refused, % | 0 to 0.9 | 1.3 to 6.8 |
| Family 26 | Five nodes, most | Million writes/s | 0.99 to 1.20 | 2.55 (with a needless election), 3.59, 3.17 |
| | | Refused, % | | 0.3 to 1.8 |

The whole load did not hold in any of three runs of 60 s on family 26. It carried 1.50 million writes and 19.97 million reads a second, but refused 0.15 to 0.22%, with a `send_to_serve` p50 of 197 ms, 570 ms and 291 µs, and a p99 of 10 to 24 s.
On family 25 it fell to 0.65 to 0.73 million writes, beside 12 to 15 million reads.

## With sites, groups and the cheaper verifying

Release 0.6.0 and 96ba519 ran in turn, three times each, on a 32-core EPYC of family 25. The labs were as above, with `--seed 97 --seconds 4` and a new mix, `--mix 49,22,18,11`.
The host was very noisy: it withheld 0.2 to 7.6% of the time. No answer was wrong. That commit lacks the fix of K496.

| Run | Figure | 0.6.0 | 96ba519 |
|---|---|---|---|
| 8 replicas, 500,000/s | `send_to_serve` p50, µs | 512, 197, 926 | 122, 124, 126 |
| | p99 | 24,379, 1,507, 7,143 | 1,008, 614, 549 |
| | Refused, % | 9.7 (four needless elections), 0.50, 0.55 | 0.65, 0.36, 0.23 |
| 8 replicas, most | Million writes/s | 0.67 (one), 0.86, 0.94 | 1.23, 1.21, 1.25 |
| | Refused, % | 1.77, 0.24, 0.59 | 0.57, 0.44, 0.11 |
| Five nodes, 500,000/s | `send_to_serve` p50, µs | 836, 221, 303 | 145, 162, 150 |
| | Refused, % | 0.35, 0.08, 0.02 | 0.55, 3.72, 0.44 |
| Five nodes, most | Million writes/s | 0.82, 0.89, 1.03 | 1.25 (four), 1.60 (one), 2.20 |
| | Refused, % | 0.07, 0.15, 0.03 | 16.9, 5.3, 1.8 |
| | Time withheld, % | 0.7, 1.0, 0.2 | 5.5, 3.3, 0.4 |
| 16 replicas, 1.5 million offered | Million writes/s | 0.66, 0.77, 0.80 | 0.83 (one), 0.91, 0.94 |
| | Refused, % | 1.15, 0.33, 0.46 | 3.97, 1.12, 0.14 |

The lab with several threads refuses far more than 0.6.0, even in its calmest run. Its readers also made only 0.36 to 0.39 million of the million reads a second that were asked for. Neither is explained.

## The release

Release 0.6.0 (12b6f23) and 069b06c ran in turn, three times each, on a 32-core EPYC of family 25. [The manual](tables-0.7.0.md#method) has the commands. No answer was wrong.
That commit lacks the fix of [K606](bugs/K606-inherited-bound-misses-a-jump.md), which changes how nodes begin to serve under a new primary.
The host was calm in the first round. It then withheld up to 28% of the time, mostly from 069b06c, whose cores waited 0.6, 266 and 335 s for it, against 1.5, 2.9 and 94 s in the shorter rounds of 0.6.0. No run was left out.

A cell holds `send_to_serve` and `apply_to_serve` as p50/p99 in µs, the share refused, thousands of writes (w) and reads (r) a second, the percentage of time withheld (st), the limiting stage, and any needless elections (e).
Q stands for a median `send_to_serve` of 0.7 to 2.4 s, which is the queue at the clients.

| Run | Code | First | Second | Third |
|---|---|---|---|---|
| 8, paced | 0.6.0 | 786/2097 19/113 0.050% w499 r982 st0.2 | 664/1901 18/78 0% w499 r981 st0.1 | Q 1491/448791 47.545% w300 r519 st28.4 e12, three `UNKNOWN` |
| | New | 100/221 15/69 0% w499 r1000 | 8061/90178 135/61866 26.731% w495 r667 st12.6 e2 | 105/17826 17/13238 0.975% w499 r990 st2.9 |
| 8, most | 0.6.0 | Q 46/319 0.065% w909 st0.3 sequencer | Q 45/217 0.434% w975 st0.8 sequencer | Q 19/104 0% w875 st0.1 window |
| | New | Q 85/508 0.155% w1382 standby | Q 75/397 0.084% w1212 st0.6 standby | Q 100/401 0.034% w1348 standby |
| Five, paced | 0.6.0 | 130/1376 19/90 0.008% w499 r960 | 137/1606 16/75 0% w500 r998 | 178/55050 17/11141 0.870% w499 r990 st2.7 |
| | New | 122/258 24/85 0% w499 r1000 | 126/274 25/89 0% w499 r998 st0.1 | 162/3932 32/1442 10.618% w500 r800 st5.3 e1 |
| Five, most | 0.6.0 | Q 56/573 0.572% w1089 sequencer | Q 21/252 0% w985 sequencer | Q 45/291 0% w980 st0.1 sequencer |
| | New | Q 75/459 0.030% w2271 applier | Q 104/418 0.022% w1939 st0.2 applier | Q 133/721 1.306% w1388 st5.6 standby |
| One account | 0.6.0 | Q 60/356 0.021% w1144 sequencer | Q 30/369 0% w974 sequencer | Q 54/348 0.166% w917 st0.5 sequencer |
| | New | Q 84/479 0.027% w2161 applier | Q 112/397 0.250% w1916 st1.0 applier | Q 135/655 0.805% w1279 st6.2 standby |
| Ten adds | 0.6.0 | Q 16/118 0.085% w511 sequencer | Q 17/128 0% w493 sequencer | Q 19/48 0% w315 st0.2 sequencer |
| | New | Q 70/414 0.001% w1171 sequencer | Q 101/373 0.066% w1082 st0.3 applier | Q 152/5308 18.262% w594 r74 st10.4 e4 |
| Turnover | 0.6.0 | Q 88/680 0.268% w152 r54 standby | Q 65/606 0.229% w156 r54 standby | Q 120/504 0% w134 r53 st0.3 standby |
| | New | Q 90/623 0.914% w266 r33 switch | Q 145/1081 10.854% w183 r30 st6.5 e1 | Q 135/778 4.285% w163 r34 st6.3 e1 |
| 16 | 0.6.0 | Q 87/307 0.055% w810 r742 window | Q 80/260 0.019% w754 r843 st0.1 sequencer | Q 103/356 0.375% w736 r765 st1.7 flow control |
| | New | Q 143/332 0.003% w944 r999 flow control | Q 162/410 0.420% w855 r821 st0.7 flow control | Q 162/414 0.845% w847 r945 st0.7 flow control |
| Real disk, paced | New | 94/256 13/82 0% w499 r977 | Q 2458/159384 62.310% w320 r376 st24.1 e14 | 80/186 12/63 0.013% w499 r999 |
| Real disk, most | New | Q 56/467 0.024% w818 log | Q 133/142606 19.733% w686 r80 st13.5 e5 | Q 95/549 0.652% w782 st2.2 log |
| MTU 1,500, paced | New | 121/295 17/68 0% w499 r1000 | 217/4653 14/1540 2.276% w499 r949 st3.5 | 1130/40894 52/7012 10.047% w496 r745 st7.0 e3 |
| MTU 1,500, most | New | Q 12/422 0.064% w915 switch | Q 42/182452 11.432% w551 r88 st18.3 e3 | Q 91/868 1.057% w588 st8.0 switch |

- The sweep of rates ran once, in the first round. A limit of 150 s cut off its last step, which reads from the synced Valkey over RESP. The plot is drawn from [its rounded figures](../docs/figures/results.jsonl).
  Over RESP, one replica served 653,000 reads a second, and one of the unsynced Valkey 362,000.
- The whole load ran once, in the second round, with 3.3% of the time withheld and one needless election. Its `send_to_serve` was 16.5 s at p50 and 33.0 s at p99.

The fail-overs ran in the third round, 15 times each. Times are the median, the 90th percentile and the worst, in ms. Nodes refused so much between the tries that the first three rows probably show the host more than the code.

| Event | Million writes/s | Refused between tries, % | All serve after | A library's writes after |
|---|---|---|---|---|
| `freeze` | 0.58 | 7.9 | 15.7, 90.6, 116.8 | 18.7, 71.0, 99.5 |
| `isolate` | 0.49 | 15.6 | 21.9, 96.4, 151.7 | 46.2, 95.6, 120.3 |
| `die` | 0.67 | 14.5 | 4.0, 16.8, 27.8 | 5.7, 25.1, 47.6 |
| `kill` | 0.73 | 0.71 | 7.1, 13.0, 14.6 | 9.4, 17.3, 21.3 |

## Real disks, fail-overs, the whole load and large tables

These are of ec2b4eb, which has the fixes of K606 and K750, on otherwise idle 32-core EPYCs of family 25. They used `--seed 131`, and `trading` used `--mix 44,27,16,13`. No answer was wrong.

### What K750 costs

[K750](bugs/K750-a-shared-sync-passed-for-torn.md) added a sync of `last-batch` after each shared sync. 17565f7, which lacks it, ran in turn with ec2b4eb. Each lab had 8 replicas and the real disk, and each run took 4 s. The host withheld 0.02% at most.

| Run | Figure | Before K750 | With it |
|---|---|---|---|
| 500,000/s | `send_to_serve` p50/p99, µs | 97/291, 95/229, 91/201 | 113/614, 108/225, 97/227 |
| | Refused, % | 0.092, 0.019, 0 | 0.067, 0.009, 0.017 |
| | Acknowledgement p50/p99, µs | 1491/3146, 1491/3277, 1917/3834 | 1606/3736, 1851/3604, 1409/2982 |
| Most | Million writes/s | 1.42, 1.20, 1.21 | 1.22, 1.22, 1.18 |
| | Refused, % | 0.144, 0.069, 0.083 | 0.044, 0.063, 0.111 |
| | Mean time to write and sync a batch, ms | 2.7, 3.5, 5.3 | 3.6, 2.6, 3.8 |
| Most, with logs in memory | Million writes/s | 1.32, 1.53, 1.40 | 1.40, 1.36, 1.42 |

No cost shows in the rate or in the acknowledgements, though three runs could hide one of about a tenth. Batches share a sync only behind a backlog, and here writers waited for the followers and not for the disk.
The median `send_to_serve` was 6 to 16 µs higher in each pair. Serving waits for no sync, and that was not traced.

### Fail-overs

`benchmarks/recovery.py` offered 1.5 million writes a second to 16 replicas of 100,000 keys. Each row is one lab. Times are the median, the 90th percentile and the worst, in ms.
"Most refused" is all that any one node refused until 100 ms after the change of primary.

| Event | Tries | Million writes/s | Refused between tries, % | All serve after | Most refused | A library's writes after |
|---|---|---|---|---|---|---|
| `kill` | 8 | 0.81 | 0.09 | 5.8, 8.0, 8.0 | 4.8, 17.9, 17.9 | 7.0, 10.4, 10.4 |
| | 8 | 0.83 | 0 | 5.8, 9.3, 9.3 | 4.7, 6.0, 6.0 | 7.7, 10.4, 10.4 |
| | 8 | 0.81 | 0 | 5.6, 7.9, 7.9 | 4.5, 6.8, 6.8 | 7.1, 10.5, 10.5 |
| `kill`, at a6b652a | 26 | 0.83 | 0.04 | 5.7, 8.7, 9.1 | 4.6, 7.4, 8.1 | 7.0, 10.7, 13.1 |
| | 26 | 0.84 | 0.04 | 5.7, 7.5, 8.4 | 4.7, 7.1, 8.8 | 6.6, 8.9, 9.3 |
| | 26 | 0.81 | 0.04 | 5.8, 8.5, 72.4 | 4.7, 14.8, 32.7 | 7.0, 10.1, 11.5 |
| `freeze` | 34 | 0.84 | 0 | 5.5, 6.0, 6.2 | 4.4, 5.1, 17.4 | 6.5, 7.0, 8.3 |
| | 34 | 0.73 | 0.49 | 5.7, 6.7, 7.3 | 6.5, 13.5, 39.1 | 7.2, 8.6, 113.5 |
| | 34 | 0.78 | 0.01 | 5.5, 6.0, 6.8 | 4.5, 5.5, 6.4 | 6.6, 7.1, 8.4 |
| `isolate` | 34 | 0.84 | 0.04 | 6.7, 7.9, 11.7 | 4.6, 6.2, 8.6 | 8.2, 9.8, 16.2 |
| | 34 | 0.71 | 0.12 | 6.9, 8.2, 10.6 | 4.8, 6.7, 8.4 | 8.7, 9.6, 12.1 |
| | 34 | 0.82 | 0 | 6.8, 7.2, 8.0 | 4.8, 6.5, 55.2 | 8.1, 9.6, 11.2 |

In four tries a node refused for over 20 ms in all. Each of those epochs had opened within 7.2 ms, so no election was slow.

- One was a kill on a calm host, after which all served only at 72 ms. A plain replica that had served at 6 ms refused again as `silent` from 55 ms on, for 10 and then 7 ms. The cause is not known.
- Two were freezes in the second lab, at 39 and 29 ms. The cores waited 57 s for the host in that round, against 5 s in the others, and a node refused for up to 52 ms in an equal time before a fault. The library's wait of 113.5 ms in that lab was not traced.
- One was a cut on a calm host. The epoch opened after 6.2 ms. From 49 ms on, one standby refused as `silent`, once for 25 ms. The cause is not known.

Three earlier runs of 34 kills gave no figure. I had allowed each 60 s, and a try takes over 2 s, since the killed voter must be back before the next.

### The whole load

`SECONDS_EACH=30 TRIES=1 benchmarks/targets whole-load` ran in three new labs, and held in none. Writers waited for the replicas for 79 to 84% of the time.

| `send_to_serve` p50/p99, s | Refused, % | Outages, % | Million writes/s | Million reads/s | `apply_to_serve` p50/p99, µs | Withheld, % |
|---|---|---|---|---|---|---|
| 5.6/10.6 | 0.005 | 0.11 | 0.98 | 15.72 | 180/373 | 0.20 |
| 7.4/14.6 | 0.138 | 0.42 | 0.79 | 11.18 | 190/479 | 1.33 |
| 7.0/12.3 | 0.009 | 0.09 | 0.89 | 12.62 | 186/393 | 0.45 |

So noise was not why family 25 missed it. No idle host of family 26 was at hand.

### Thirty million keys

Labs of five voters and one plain replica took turns with 30 million and 1 million keys. They had the real disk and `storage.checkpoint_after=64GiB`, and were offered 5 million writes a second for 4 s.

| Figure | 1 million | 30 million |
|---|---|---|
| Refused, % | 0.371, 0.085, 0.200 | 1.092, 0.002, 0.283 |
| Million writes/s | 1.26, 1.51, 1.60 | 1.03, 1.12, 1.49 |
| `apply_to_serve` p50/p99, µs | 122/487, 88/467, 95/532 | 123/745, 71/389, 82/590 |
| Sequencer, ns a write | 580, 500, 458 | 757, 793, 543 |
| Standby | 742, 564, 566 | 901, 888, 583 |
| Withheld, % | 0.40, 0.02, 0.01 | 2.60, 0.03, 0.01 |

The pairs' ratios are 0.82, 0.74 and 0.93, and that of the medians is 0.74, so the target of 0.8 is not reliably met.
The keys fit in `--memory 13700MB`. By `ps`, five nodes had 17.2 GB resident, and one had 31.5 GB. That was probably the node whose records the benchmark had read back, with its table counted twice.

### Every node after a kill, with 10 million keys

Five voters and one plain replica had `--memory 4800MB`. Each of three labs was loaded and offered 500,000 writes a second for 2 s. All nodes were then killed and started, twice.

| Logs | The voters serve after, s | All serve after |
|---|---|---|
| On the real disk, at a6b652a | 8.2, 7.1; 8.2, 8.1; 8.2, 8.2 | 12.1, 12.2; 12.6, 12.2; 12.8, 12.9 |
| In `--memory-disks 8GiB` | 7.4, 7.6; 7.5, 7.9; 8.3, 7.6 | 8.3, 8.9; 8.8, 8.9; 9.4, 8.7 |

**The target of 5 s is missed**, as [before](rest-of-a-write.md#every-node-after-a-kill). On the real disk, the labs carried 0.41, 0.41 and 0.50 million writes a second, and refused 0.087, 0.182 and 0.025%.
The first two were limited by the log, probably while five checkpoints of 4.4 GB went to the one disk.

The second row is of a lab that I sized wrongly. Its disks were smaller than [two checkpoints](../docs/guide/deploy.md#disk-space), so its writes stopped after loading.
In a repeat, the primary warned that the room was needed for a checkpoint, and stepped down. The manual leaves that row out.

## Crowded replicas, small frames and local reads

Release 0.6.0 and 3cb6a5a ran in turn, three times each, on family 25, with seed 131. The host withheld 0.9% at most. The manual has each run's figures for [64 replicas under `trading`](tables-0.7.0.md#realistic-writes-beside-060),
[an MTU of 1,500](tables-0.7.0.md#real-disks-and-small-frames), [`core-each`](tables-0.7.0.md#the-whole-load-on-64-replicas) and [local reads](tables-0.7.0.md#local-reads).
With three replicas to a core, `trading` is no faster than in 0.6.0, but far fewer reads are refused.

Labs of 16 replicas had three needless elections in this section's and the last's runs, while the host withheld only 0.02 to 0.21%. One each was at 17565f7, ec2b4eb and 3cb6a5a, and none was traced.
The first two came in the first such lab on a new virtual machine, whose memory the host had perhaps not yet supplied. The third did not.

## The final comparison

Release 0.6.0 (12b6f23) and c47c848 ran in turn, three times each, on family 25, with `--seed 173 --seconds 4 --mix 50,25,15,10`. Neither the seed nor the mix had been used before. [The manual](tables-0.7.0.md#method) has the labs.
Before the first run, 80 GiB of the new machine's memory were touched and freed. The host withheld up to 0.81% of the time in the first round, and up to 0.17% after it. No answer was wrong, there was no needless election, and no run was left out.

A cell holds `send_to_serve` and `apply_to_serve` as p50/p99 in µs, the share refused, and million writes a second. Q stands for a median `send_to_serve` of 1.0 to 2.8 s, which is the queue at the clients.

| Run | Code | First | Second | Third |
|---|---|---|---|---|
| 8, paced | 0.6.0 | 199/2261 18/95 0.036% 0.50 | 126/557 15/47 0.006% 0.50 | 116/942 16/74 0% 0.50 |
| | New | 111/270 16/90 0.020% 0.50 | 106/233 15/77 0% 0.50 | 109/221 15/65 0% 0.50 |
| 8, most | 0.6.0 | Q 28/233 0.139% 0.81 | Q 19/125 0.012% 0.75 | Q 22/193 0% 1.13 |
| | New | Q 97/369 0.095% 1.20 | Q 73/590 0.384% 1.18 | Q 104/516 0.275% 1.44 |
| 16 | 0.6.0 | Q 82/227 0.048% 0.79 | Q 75/174 0.023% 0.72 | Q 109/279 0.083% 0.92 |
| | New | Q 97/307 0.147% 0.87 | Q 128/315 0.140% 0.91 | Q 129/303 0.130% 1.00 |
| 16 with a core each | 0.6.0 | Q 23/104 0.028% 0.67 | Q 27/133 0.015% 0.79 | Q 20/86 0.039% 0.66 |
| | New | Q 94/582 0.638% 1.04 | Q 114/385 0.013% 1.04 | Q 59/307 0.004% 1.25 |
| Five, paced | 0.6.0 | 164/1688 17/100 0% 0.50 | 1147/2687 18/76 0.005% 0.50 | 647/1802 13/49 0.037% 0.50 |
| | New | 135/389 22/119 0.042% 0.50 | 129/299 19/94 0% 0.50 | 106/256 17/86 0% 0.50 |
| Five, most | 0.6.0 | Q 20/201 0.049% 0.96 | Q 18/256 0.038% 0.71 | Q 20/311 0% 1.25 |
| | New | Q 111/410 0.033% 1.91 | Q 125/418 0.084% 1.62 | Q 88/451 0.045% 2.43 |
| One account | 0.6.0 | Q 22/209 0.085% 0.90 | Q 18/199 0% 0.95 | Q 29/266 0% 1.02 |
| | New | Q 113/381 0.120% 1.77 | Q 122/483 0.029% 1.72 | Q 85/512 0.052% 2.29 |
| Ten adds | 0.6.0 | Q 16/65 0.015% 0.33 | Q 15/81 0.055% 0.36 | Q 16/111 0% 0.52 |
| | New | Q 128/414 0.099% 0.98 | Q 133/406 0.128% 0.88 | Q 67/430 0% 1.32 |
| Turnover | 0.6.0 | Q 121/598 0.239% 0.14 | Q 85/606 0.220% 0.15 | Q 51/541 0.077% 0.16 |
| | New | Q 126/532 0.076% 0.21 | Q 116/467 0.164% 0.23 | Q 94/532 0.342% 0.26 |

- The rates of one commit differ by up to three quarters between rounds, though next to no time was withheld. So a gain is good to about one digit, and the ranges of the two commits overlap for 16 replicas on shared cores.
- At the top rate, `apply_to_serve` and the share refused are mostly worse than in 0.6.0. The limit there was usually the sequencer, which left the followers time to spare.
- Under turnover, the readers made only 20,000 to 50,000 of the 100,000 reads a second that were asked for.

## After the last fixes of flow control

K763 to K765 changed flow control after the runs above. So 12b6f23 and 05eb6f4 ran in turn once more, in the lab of 8 replicas, with `--seed 211 --mix 46,26,19,9`. The host withheld up to 3.4% of the time in the first run of 0.6.0, and under 0.9% in the others.

| Run | Release | `send_to_serve` p50/p99, µs | Refused, % | Million writes/s |
|---|---|---|---|---|
| Paced | 0.6.0 | 225/2,032; 193/1,196; 135/332 | 0.129; 0.023; 0.021 | 0.5 |
| | New | 125/319; 125/262; 131/287 | 0.026; 0.020; 0.082 | 0.5 |
| Most | 0.6.0 | Queued | 0.162; 0; 0.008 | 0.75; 0.82; 0.87 |
| | New | Queued | 0.041; 0.021; 0.017 | 1.41; 1.34; 1.35 |

Those fixes show no cost. The gain here is 1.65, where the two earlier mixes gave 1.5, so the manual keeps the lower figure.
