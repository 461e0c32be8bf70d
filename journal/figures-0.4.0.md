# The figures of release 0.4.0

Each line is the output of `benchmarks/targets`: `w`, `c` and `r` are writes, changes and reads a second, lags are p50/p99/p99.9 in µs, and
times of events are the median (worst) in ms. The machine was a 32-core AMD EPYC of family 25, which is slower than the one of
[0.3.0's figures](figures-0.3.0.md).

## Old against new

"start" is efae236, which is 0.3.0's hot path with the `trading` workload added. "candidate" is 74b1f51. They ran in turn.

    (start: without floors, and of ceilings only trading-3M; cut off at 95 s in runs 1 and 2. 48 GB of /dev/shm touched beforehand.) Lags p50/p99/p99.9 us.
    == start 1
    16 trading: w=0.81M c=2.35M r=0.35M send=1174405/1862271/1929294 apply=21/1442/19661 refused=5.149%
    64 fields: w=1.50M c=1.50M r=0.99M send=336/2916/3703 apply=166/565/2556 refused=0.970%
    64 fields+reads: w=0.84M c=0.84M r=1.23M send=1677722/3892314/4091266 apply=721420/3925869/4091133 refused=93.242%
    Terminated
    == candidate 1
    16 trading: w=1.07M c=3.08M r=0.36M send=620757/1191182/1217025 apply=86/770/2294 refused=0.235%
    16 floor: each=13/44/104
    64 fields: w=0.36M c=0.36M r=1.00M send=1946157/2574785/2574785 apply=174/541/3342 refused=0.311%
    64 fields+reads: w=0.44M c=0.44M r=13.56M send=1811939/2311271/2311271 apply=223/778/2851 refused=2.408%
    64 trading: w=0.29M c=0.85M r=0.27M send=2080375/3355443/3456106 apply=150/438/5374 refused=0.341%
    64 floor: each=25/87/123
    16 trading-2M: w=0.99M c=2.86M r=0.26M send=1241514/2130706/2170275 apply=113/4325/5898 refused=0.164% needless_elections=1
    16 trading-3M: w=1.01M c=2.93M r=0.30M send=1694499/2684355/2717909 apply=70/1278/3834 refused=0.378%
    16 one-account: w=1.00M c=3.26M r=0.26M send=1711276/2717909/2751463 apply=116/2458/3834 refused=0.173%
    16 ten-adds: w=0.57M c=5.60M r=0.34M send=1845494/2919236/3004948 apply=95/3178/8520 refused=1.154% needless_elections=1
    16 turnover: w=0.13M c=1.27M r=0.08M send=2030043/3355443/3428348 apply=47/140509/494928 refused=3.486%
    16 fields-10M: w=4.30M c=4.30M r=0.98M send=1375732/2281701/2311224 apply=172/5833/322961 refused=1.910%
    == start 2
    16 trading: w=0.93M c=2.67M r=0.36M send=880804/1543504/1593836 apply=11/154/369 refused=0.129%
    64 fields: w=1.50M c=1.50M r=1.00M send=279/598/967 apply=137/332/475 refused=0.058%
    64 fields+reads: w=0.88M c=0.88M r=3.33M send=1409286/3221225/3422552 apply=87032/3221225/3456106 refused=82.059%
    Terminated
    == candidate 2
    16 trading: w=1.05M c=3.04M r=0.29M send=637534/1207960/1224737 apply=23/655/1212 refused=0.095%
    16 floor: each=13/35/78
    64 fields: w=0.52M c=0.52M r=1.00M send=1593836/2086303/2086303 apply=158/446/672 refused=0.045%
    64 fields+reads: w=0.47M c=0.47M r=15.46M send=1778385/2209455/2209455 apply=193/639/1343 refused=1.239%
    64 trading: w=0.30M c=0.85M r=0.27M send=2063598/3321889/3451313 apply=143/410/836 refused=0.156%
    64 floor: each=24/75/112
    16 trading-2M: w=0.97M c=2.80M r=0.28M send=1308623/2415919/2617246 apply=96/499122/788529 refused=0.068%
    16 trading-3M: w=1.12M c=3.24M r=0.30M send=1610613/2550137/2597344 apply=77/3637/5308 refused=0.149%
    16 one-account: w=0.95M c=3.09M r=0.29M send=1761608/2785018/2840312 apply=55/3146/4588 refused=0.101%
    16 ten-adds: w=0.50M c=4.97M r=0.36M send=1929380/3087008/3154117 apply=58/3178/4850 refused=0.007%
    16 turnover: w=0.10M c=1.04M r=0.10M send=2130706/3590324/3707030 apply=14/122/311 refused=0.060%
    tidecast: the primary answered "UNKNOWN applied wholly or not at all: reconnect and send it again with the same ONCE", so some writes have no known outcome. Add --once to
    16 fields-10M: FAILED
    == start 3
    16 trading: w=1.13M c=3.25M r=0.37M send=553648/973079/989856 apply=33/17039/115343 refused=0.838%
    64 fields: w=1.50M c=1.50M r=1.00M send=283/754/3244 apply=129/315/1262 refused=0.124%
    64 fields+reads: w=1.26M c=1.26M r=3.16M send=2617246/7985955/8254390 apply=2063598/7985955/8254390 refused=83.540%
    64 trading: w=0.35M c=1.02M r=0.25M send=1979711/3388998/3489661 apply=356/1090519/1157628 refused=35.460%
    16 trading-3M: w=0.80M c=2.30M r=0.40M send=1879048/2952790/3019899 apply=9/86/143 refused=0.000%
    == candidate 3
    16 trading: w=1.16M c=3.33M r=0.29M send=494928/847249/859554 apply=58/909/2654 refused=0.183%
    16 floor: each=12/26/74
    64 fields: w=0.86M c=0.86M r=1.00M send=1056965/1367240/1367240 apply=154/446/729 refused=0.079%
    64 fields+reads: w=0.48M c=0.48M r=15.54M send=1744830/2153899/2153899 apply=190/688/1819 refused=2.114%
    64 trading: w=0.31M c=0.89M r=0.33M send=2063598/3288334/3408887 apply=141/918/3932 refused=0.081%
    64 floor: each=23/63/101
    16 trading-2M: w=1.20M c=3.47M r=0.27M send=1015022/1811939/1827037 apply=160/5374/7799 refused=0.079%
    16 trading-3M: w=1.17M c=3.38M r=0.31M send=1560281/2415919/2472045 apply=88/3604/5505 refused=0.058%
    16 one-account: w=1.17M c=3.84M r=0.30M send=1560281/2449474/2483028 apply=115/3801/5308 refused=0.113%
    16 ten-adds: w=0.63M c=6.29M r=0.30M send=1744830/2785018/2852127 apply=110/4063/5833 refused=0.060%
    16 turnover: w=0.12M c=1.24M r=0.08M send=2046820/3355443/3422552 apply=72/307/762 refused=0.198%
    16 fields-10M: w=4.54M c=4.54M r=0.98M send=1308623/2248147/2263345 apply=152/4719/7602 refused=0.146%

## Recovery, networks, overload and reads

These ran on bff494c, once each, with `timers.failover` at 5 ms unless a line says otherwise. The group `fail-over` gave no line in 140 s: at 750,000
writes a second each killed voter takes about 4 s to catch up, so 20 tries outlasted the limit. `outliers` gave none in 55 s, for an unknown reason.

    benchmarks/targets networks:
    16 one-network: w=0.75M r=0.39M send=274/516/639 apply=30/92/145 ref=0.010%
    16 two-networks: w=0.73M r=0.36M send=31719/134218/155189 apply=49/319/13763 ref=0.584%
    16 one-of-two: w=0.75M r=0.37M send=369/19661/22807 apply=52/143/2523 ref=0.161%
    benchmarks/targets catch-up (85 s limit; rejoin-all did not finish):
    16 pause: serving=409.0(424.1) nacks=2.0(3.0) calm: w=0.75M send=303/631/1409 ref=0.182% during: w=0.75M send=287/557/852 ref=0.031%
    64 cut-off: serving=4526.6(4526.6) nacks=69051 calm: w=0.29M send=174064/1778385/1787568 ref=0.132% during: w=0.23M send=1610613/4563403/5637145 ref=63.003% needless_elections=5
    benchmarks/targets overload (45 s limit; 2.4M did not finish):
    64 offered-600000: w=0.31M r=0.22M send=1728053/3019899/3052343 apply=135/438/4850 idle=504/1688/2048 ref=0.628%
    64 offered-1200000: w=0.32M r=0.24M send=2617246/4563403/4664812 apply=135/401/1655 idle=803/1982/2539 ref=0.131%
    Calm: lab up --memory 256MiB --set timers.failover=F; bench --workload trading --keys 200000 --reads 100000 --seconds 13. No needless election in any.
    16 750000 5ms: w=0.75M send=213/508/688 apply=11/80/154 ref=0.014%
    16 750000 25ms: w=0.75M send=221/475/705 apply=14/79/197 ref=0.022%
    16 750000 25ms: w=0.75M send=193/455/737 apply=23/88/170 ref=0.015%
    16 750000 5ms: w=0.75M send=252/582/975 apply=27/104/295 ref=0.070%
    64 300000 5ms: w=0.30M send=17826/165675/178258 apply=127/401/3047 ref=0.244%
    64 300000 25ms: w=0.27M send=805306/1409286/1426063 apply=141/463/5505 ref=0.368%
    64 300000 25ms: w=0.30M send=138412/545260/569302 apply=128/406/934 ref=0.116%
    64 300000 5ms: w=0.30M send=6160/257950/306184 apply=124/393/901 ref=0.156%
    benchmarks/targets reads:
    16 whole: w=1.50M r=23.70M send=131/868/6029 apply=47/199/397 ref=0.276%
    16 ranges: w=1.50M r=39.07M send=117/336/860 apply=32/203/352 ref=0.038%

## A regression at 64 replicas, and how much of it was the lab

The old code held 1.5 million `fields` writes a second, and the candidate 0.36 to 0.86 million. The first guess was flow control's pace.
But the lab had given up a spare core for a second switch thread at the voters, which put background threads on the logs' core. Then the scrub
got a thread in each of the 65 nodes, about a core's worth in all. Slow acknowledgements cap one connection at 8,192 writes in flight. That
account is inferred, but going back to 0.3.0's placement did give back most of the loss, so the voters have one switch thread again. All the 64-replica lines above ran with the bad placement.

    defaults (a busy host):                 1.12 (1.87) 1.19 (1.80) 1.16 (1.08); writers wait for `replicas`; disks 0, table 0
    --spare-cores 3 --voter-workers 2 (5.4): 0.40 (0.25) 0.51 (0.40) 0.42 (0.16)
    pace off (3.1):                         first run ended UNKNOWN; 1.50 (5.50) 1.50 (1.89); send p50 323-360 us
    late at 500 us (0.7):                   1.42 (1.26) 1.46 (1.16) 1.46 (1.66); node 0 stopped being primary
    pace off, replica keeps its core (0.8): 1.50 (2.37) 1.50 (0.94) 1.50 (2.68); send p50 294-315 us; node 0 stopped being primary
    defaults (0.5):                         1.36 (0.07) 1.39 (0.32); trading 1.5M offered, 300k keys: 0.31 (0.13), idle write p50/p99 475/2064 us
    Late replicas report 55-70 MB/s; 1.5M fields/s is 61 MB/s. No wrong answers in the completed runs.


The rest is the pace. These cores take 55 to 70 MB/s of log and the load is 61, so a tenth of headroom does not fit. Without the pace the
rate is held, but with more refusals than 0.3.0 had. A longer threshold of lateness did not hold it either. No fix was found.

## Refusals in an idle lab that sleeps

The cause was found later, in [the switch](switch.md#a-sleeping-switch-thread-that-saturated).

The README's example drew `STALE silent` on a fresh clone. The first guess was load from other programs, and it was
wrong: the refusals stayed on an idle machine. Each run below starts a lab of 8 replicas with `--idle sleep`, makes
one write, and sends 200 reads to one replica, each from a new `redis-cli`. The versions alternated.

| Version | Refused, of 200 |
|---|---|
| 0.3.0 | 0, 4, 7 |
| 0.4.0 | 19, 41, 60 |

Other runs of 0.4.0 refused 9% to 70%. With polling, none of 600 reads was refused, and none of 600 with sleeping and
a 20 ms bound. The defaults of the heartbeat and the bound are the same in both versions. The cause is not traced.
The README's example now sets the longer bound, which avoids the fault and does not mend it.

## The last figures at 16 replicas

"New" is 1b5c388 and "old" is efae236. Each of the three series below ran on a fresh VM of family 25, whose memory had been touched once beforehand. Figures compare only within a series.
Rates are millions a second, and lags are p50/p99/p99.9 in µs unless marked. No answer was wrong.

### Old against new

The seeds were 101 to 103, and the third `trading` runs used `--mix 31,32,14,16`, drawn at random. The host withheld 19, 7 and 2 core-seconds in the three rounds, of about 2,900 each.
Each side had its own default placement. Old has five spare cores and one or two writer threads, and new has seven and four. "Old, 4 writers" adds
`--spare-cores 7 --log-cores 1 --voter-workers 3` and `--writers 4`.

| Load | Build | Held | `send_to_serve` | Refused, % | `apply_to_serve` p99 |
|---|---|---|---|---|---|
| `trading` 0.75, 8 s | New | 0.75, 0.75, 0.71 | 170/516/1,884; 223/2,015/4,522; 55/461/474 ms | 0.107, 0.280, 1.571 | 113, 287, 827 |
| | Old | 0.74, 0.75, 0.75 | 61/141/153 ms; 69/153/166 ms; 0.38/48/56 ms | 1.952, 0.109, 0.056 | 1,114, 209, 141 |
| | Old, 4 writers | 0.74, 0.75, 0.74 | 58/111/125 ms; 62/115/124 ms; 123/264/273 ms | 0.012, 0.015, 1.591 | 197, 203, 324 |
| `trading` 1.5, 8 s | New | 0.59, 0.65, 0.79 | Queued | 0.187, 0.278, 1.790 | 483, 492, 664 |
| | Old | 0.62, 0.55, 0.71 | Queued | 1.310, 0.233, 3.797 | 332, 141, 147,000 |
| `fields` 1.5, 5 s | New | All | 108/242/582; 115/238/299; 67/160/201 | 0.001, 0, 0 | 46, 39, 39 |
| | Old | All | 72/217/446; 86/238/795; 75/211/332 | 0.004, 0, 0 | 55, 34, 26 |
| | 7a926b4 | All | 82/215/410; 77/219/471; 71/195/332 | 0.002, 0.002, 0.003 | 56, 32, 31 |
| | 23d945a | All | 84/295/598; 73/193/279; 85/541/3,637 | 0.019, 0, 0.291 | 74, 34, 84 |

At 1.5 million, new holds 0.95 to 1.18 times what old does. Those runs followed the 750,000 runs in the same lab, so the disk's burst (below) was probably spent, and they say little about the code.
With the fresh mix at 750,000, **new was worse than old's default**, in one run each. On `fields`, new's median is 0.9 to 1.5 times old's.

Bare frames took 14/50/94, 14/48/94 and 12/30/83, and two standbys' answers 16/70/105, 18/70/109 and 16/46/79. With 17 cores at once, a bare loop patched a record through a hash index in 25, 24 and 37 ns.
The group `reads` gave 26.5, 21.6 and 23.9 million whole checks a second, with 0.04, 6.5 and 10% refused, and 47.4, 41.9 and 39.1 million by range, with 0.37, 1.3 and 5.8%. Those six runs shared a lab, and only the first two had under 1% refused.
The host withheld only 0.1 core-seconds, so the later refusals are probably ours. They were not traced.

### A minute, and what is behind the tail

A sampler read the kernel stacks of the five log threads every 50 ms, from a spare core.

| Offered | Logs | Held | `send_to_serve` p50/p99, s | Refused, % | Elections | Waited for table, replicas, s | Note |
|---|---|---|---|---|---|---|---|
| 0.75 | Disk | 0.57 | 9.0/14.4 | 18.9 | 2 | | The host took 91 core-seconds. |
| 0.75 | Disk | 0.68 | 4.3/6.2 | 0.60 | 0 | 4.9, 21.2 | p99 was 1 to 3 ms for 11 s. |
| 0.75 | Disk | 0.71 | 3.9/22.0 | 2.33 | 0 | None | p99 was about 1 ms or less for 11 s. |
| 1.5 | Disk | 0.63 | 19.3/35.4 | 1.90 | 0 | 8.5, 20.3 | |
| 1.5 | Memory | 0.83 | 14.0/27.1 | 2.75 | 3 | | "The log waited 1577 ms in all for a checkpoint to keep up" |
| 1.0 | Memory | 0.89 | 4.5/6.9 | 1.19 | 9 | 4.2, 13.2 | The same warning, for 162 ms |

**The stall on disk is the disk's.** Five bare writers, with `O_DIRECT` and `fdatasync` on fresh reserved files of 64 MiB, were paced at 290 MB/s each. The disk took 1,470 MB/s for 8 s and then about 500, and they
fell 10.4 s behind. At 145 MB/s each, which is the log of 750,000 writes a second without checkpoints, it slowed likewise after about 20 s, and they fell 1.8 s behind. No single sync took over 103 ms, so this looks like a cap on throughput after a burst.
The labs' disk rates fell to 400 to 500 MB/s in the same way, and their log threads were then waiting for the device.

**The stall in memory is ours.** Log threads that made no progress were sleeping, which they do when a checkpoint holds the log back. Refusals lasted up to 3.0 s, and the primary changed. The likely cause is that five checkpoints
share the lab's two background cores with the scrubs and the benchmark's reader. That was not tested, and nor was the link between those holds and the elections.

**Not explained:** in the third run a node refused for 21 s, from about 38 s, and a voter logged "catch-up will try another donor: cannot fetch the log". And after the disk's stall, the second run's
backlog drained at only about 1 million writes a second, with most of its waiting put down to the replicas.

### Ceilings

Logs were in memory, with `--log-cores 2`, and runs lasted 2 s, all with seed 301. The host withheld 100, 111, 54 and 0.5 core-seconds in the four rounds, so most of these are poor.
A time limit cut the rounds short, and the runs of Valkey and of a lower rate for a minute did not take place. Shares refused, in %, are in brackets.

| Offered | New | Old | Ratio of the best |
|---|---|---|---|
| `trading` 3 | 1.10 (1.1), 0.98 (17), 0.82 (19), 1.24 (0.4) | 0.70 (33), 0.80 (12), 1.03 (0.01) | 1.2 |
| One account, 3 | 1.12 (0.2), 0.74 (35), 0.75 (33), 1.15 (0.4) | 0.61 (54), 0.69 (12), 0.90 (0.08) | 1.3 |
| Ten adds, 2 | 0.33 (27), 0.53 (0.6), 0.44 (3.7) | 0.33 (15), 0.40 (0) | 1.3 |
| Turnover, 6 in changes | 0.89 (18), 0.74 (48), 1.31 (0.7) | 1.38 (32) | 0.95 |
| `fields` 10 | 4.66 (1.4), 4.02 (6.0), 4.87 (1.2) | Not run | |

`send_to_serve` p99 at lower rates, on the new code:

| Load | Rate: p99 in ms |
|---|---|
| `trading` | 0.6: 5.6, 5.8. 0.45: 7.1, 7.5, 73, 6.9. 0.3: 0.30, 17. |
| One account | 0.6: 3.4. 0.45: 111, 26. 0.3: 0.24, 10. 0.15: 0.32. |
| Ten adds | 0.3: 755. 0.2: 157, 4.4. 0.1: 14, 12, 0.35. |
| Turnover, in writes | 0.06: 0.39. 0.03: 0.22, 0.19, 0.21, 187, 3.6. |
| `fields` | 2.5: 17, 0.30. 2.0: 10, 2.9. 1.5: 3.0. |

The 6 to 7 ms of `trading` at 0.45 and 0.6 million also appeared in the quiet round, all of it after the primary applied. The default placement did not show it at 0.75 million in the first series.
A second log core leaves the benchmark six spare cores, so its observer may share one with the checkpoints. That is a guess.

## The summary that the release published

These are the figures of release 0.4.0. The benchmark (`testing/bench/README.md`) defines each field.
**Nothing here was measured on a hardware switch or a real NIC.**

### Method

Unless a section says otherwise, every node, the software switch and the load run on one 32-core AMD EPYC virtual machine (family 25, without
AVX-512) that has one virtual disk and shares its host. The defaults are on: encryption, synced logs, the 1 ms bound and AF_PACKET. There are 1 million
keys. Every answer is checked, and none was wrong. A section's group is run with:

    scripts/build && benchmarks/targets GROUP

`send_to_serve` runs from the moment that a write is due at its client until a replica serves it. `apply_to_serve` starts when the primary
applies it. Lags are p50 / p99 in µs, and "refused" is the share of reads. A range is the best and the worst of three runs, unless a row says otherwise.
When more is offered than is held, writes queue at their clients, and `send_to_serve` grows with the length of the run. Those cells say "queued".

The hosts' stalls vary widely, and account for much of each range. Valkey has not been measured beside this release. `benchmarks/run` makes that comparison.

### 16 replicas, a core each

Group `sixteen`, with `SECONDS_EACH=8` for `trading` and 5 for `fields`. A `trading` write makes about three changes, and a `fields` write one. The floor is
`tidecast lab floor --replicas 16 --frames 50000 --bytes 6000 --confirm`, run in turn with the other rows.

| Offered, writes/s | `send_to_serve` | Refused | Held | `apply_to_serve` |
|---|---|---|---|---|
| The floor: bare frames, one way | | | | 12–14 / 30–50 |
| `fields`, 1.5 million | 67–115 / 160–242 | Up to 0.001% | All | 11–13 / 39–46 |
| `trading`, 750,000, two runs | 170–223 / 516–2,015 | 0.11–0.28% | All | 17–26 / 113–287 |
| The same with `--mix 31,32,14,16`, one run | Queued | 1.6% | 710,000 | 79 / 827 |
| `trading`, 1.5 million, straight after each of those | Queued | 0.19–1.8% | 590,000–790,000 | 67–85 / 483–664 |

#### For a minute, with checkpoints

These are `tidecast bench --workload trading --seconds 60 --writes RATE`, each in a fresh lab. **None held its rate.** Lower rates were not tried.

| Offered, writes/s | Logs | `send_to_serve` | Refused | Held | Needless elections |
|---|---|---|---|---|---|
| 750,000 | On the disk | Queued | 0.6–19% | 570,000–710,000 | 0–2 |
| 1.5 million, one run | On the disk | Queued | 1.9% | 630,000 | 0 |
| 1 million, one run | In memory | Queued | 1.2% | 890,000 | 9 |
| 1.5 million, one run | In memory | Queued | 2.7% | 830,000 | 3 |

Five voters share the lab's disk, which takes 1.5 GB/s for about 8 s and then drops to 0.5 GB/s, with or without Tidecast. At 750,000 writes a second,
writes began to queue after 11 s in two of the runs. In one of them, a node also fell behind and refused reads for 21 s.
With logs in memory, writes waited for the replicas and the primary's table, and at times for a checkpoint to keep up.

#### The most that is held

Group `ceilings`, with `SECONDS_EACH=2`. The logs are in memory. These are three or four runs, most of them on a host that stalled often. The last column
is the highest rate at which any run had a `send_to_serve` p99 under 1 ms. Except for creating and removing keys, another run at that rate missed it.

| Offered, writes/s | Refused | Held, writes/s | Changes/s | With p99 under 1 ms |
|---|---|---|---|---|
| `trading`, 3 million | 0.4–19% | 0.82–1.24 million | 2.4–3.6 million | 300,000 |
| The same, 70% on one account | 0.2–35% | 0.74–1.15 million | 2.4–3.8 million | 300,000 |
| Fills of ten adds, 2 million | 0.6–27% | 0.33–0.53 million | 3.3–5.2 million | 100,000 |
| Creating and removing ten keys, 600,000 | 0.7–48% | 0.07–0.13 million | 0.7–1.3 million | 60,000, in one run |
| `fields`, 10 million | 1.2–6.0% | 4.0–4.9 million | The same | 2.5 million |

### 64 replicas, three to a core

Groups `sixty-four` and `overload`, for 4 s unless a row says otherwise. The replicas' cores set these limits, and flow control slows the writers to suit them.

| Offered, writes/s | `send_to_serve` | Refused | Held | `apply_to_serve` |
|---|---|---|---|---|
| The floor, one run | | | | 22 / 44 |
| `fields`, 1.5 million | Queued | 1.3–2.3% | 1.28–1.49 million | 154–184 / 918–1,524 |
| The same with 20 million reads/s on the replicas' cores | Queued | 2.7–3.7% | 0.40–0.48 million, and 15–18 million reads | 186–207 / 827–1,311 |
| `fields`, 5 million, one run of 60 s | Queued; 524 / 4,325 on an idle connection | 2.4% | 1.21 million | 406 / 4,784 |
| `trading`, 1.5 million, one run of 60 s | Queued; 524 / 3,473 on an idle connection | 2.0% | 0.27 million | 422 / 4,391 |

Group `outliers` uses 300,000 keys. Each row is one run, and held its rate.

| Load and fault | `send_to_serve` | Refused |
|---|---|---|
| `fields`, 1.5 million | 311 / 4,588 | 0.20% |
| The same, with each replica losing 0.05% of its frames | 324 / 3,244 | 0.10% |
| `trading`, 200,000, with one slow replica | The others: 332 / 934, against 328 / 623 without it | |
| The same, with six replicas losing 30% of their frames | The others: 393 / 5,046, against 348 / 1,065 without them | |

### Local reads

Group `reads`, with `SECONDS_EACH=3` and all keys loaded: 16 replicas, 13 reader cores, and 1.5 million `fields` writes a second, which were held. A check reads one to four keys.

| A check reads | `send_to_serve` | Refused | Checks/s |
|---|---|---|---|
| Whole records | 96–160 / 266–134,000 | 0.04–10% | 22–27 million |
| 8 to 32 bytes of each | 145–258 / 336–9,961 | 0.4–5.8% | 39–47 million |

### A replica's cost

`build/apply_benchmark WORKLOAD KEYS` gives the nanoseconds that a change takes. Fifteen of these ran at once, on a busy host. The floor is a bare loop over the same memory.

| Workload | 1 million keys | Its floor | 30 million keys |
|---|---|---|---|
| `fields` | 41–71 | 18–22 | 54–98 |
| `trading` | 88–105 | | 109–123 |
| `records` | 136–182 | 62–85 | |
| `turnover` | 122–172 | | |

In one run of 3 s with five nodes and 1.5 million `trading` writes a second offered, 30 million keys held 1.31 million and refused 5.3%. A million keys held 1.35 million and refused 3.1%.

### Recovery

These ran under `trading`, on EPYCs of family 26 unless a row says otherwise. "Refused" is the share between the events, and shows how busy the host was.
Fail-over waits longer on a host that stalls. It has no figure from a quiet host with the timers of this release, which remember a stall for longer than those that were measured.

| Group | Event | Refused | All serve again after |
|---|---|---|---|
| `fail-over` | The primary of 16 replicas is frozen, at 750,000 writes/s, 32 tries | 2–5% | 14 to 19 ms as the median, and 62 at worst |
| | It is cut off instead, 20 tries | 2–5% | 29 ms as the median, and 222 at worst |
| | The primary of 64 replicas is frozen, at 200,000 writes/s, 8 tries | 48% | 77 ms as the median, and 1,055 at worst |
| `loss` | All 65 nodes lose 200 frames, at 200,000 writes/s, 5 tries on family 25 | | 11 ms as the median, and 56 at worst |
| `catch-up` | One of 16 replicas is paused for 300 ms, at 750,000 writes/s, 15 tries | 0.08–19% | 142 to 1,074 ms |
| | 60 of 64 replicas are cut off for 1 s, with 200,000 keys, at 160,000 to 200,000 writes/s | 0.04–69% | 1.0 to 3.1 s |
| | 60 of 64 replicas start empty, at 200,000 writes/s, one try | 78% | 19 s |
| `cascade` | The plain replicas of 16 are cut off for 1 s, under more `records` writes than are held | 1.0% | 17 s, with a change of primary |
| `restarts` | A standby with 30 million keys is stopped and started, at 500,000 writes/s, 10 tries | 0.03–0.8% | 0.56 to 1.2 s |
| | It is killed without load, and reads its log, which `dd` does in 5.0 to 5.3 s | | 10.6 to 12.9 s |

### Two networks

Group `networks`: 16 replicas and 750,000 `trading` writes a second, for 2 or 3 s. The lab's second switch has no cores of its own.

| Networks | `send_to_serve` p50 | Refused |
|---|---|---|
| One | 190–240 | 0.08–0.26% |
| Two | 877–1,573 | 0.37–1.3% |
| Two, of which one is dead, one run | 180 | 0.06% |

### The archive

`tidecast archive` ran beside six nodes on family 26, under `tidecast bench --workload trading --keys 300000 --writes 1500000 --reads 100000 --seconds 4`.
It stayed within a fifth of a second of the primary.

| The archive's folder | `send_to_serve` p50 | Refused | Held, writes/s |
|---|---|---|---|
| No archive | 117–184 | Up to 0.12% | 1.40–1.42 million |
| In memory, two runs | 193–248 | Up to 0.03% | 1.41–1.43 million |
| On the disk that the voters share | Queued | 0.2–11% | 1.04–1.34 million |

### C, Java and Python

`benchmarks/bindings 1000000 500000` gives the nanoseconds that a call takes from one thread. These are two runs on family 26. A write has two clauses, and a read takes
8 bytes of each of three keys. A remote read took 48 to 107 µs in all three languages.

| Language | Pipelined write | Local read |
|---|---|---|
| C | 748–1,132 | 461–527 |
| Java | 1,470–1,968 | 1,288–1,481 |
| Python | 4,921–6,332 | 5,794–7,165 |

### Separate machines

These ran on AMD EPYC virtual machines with 4 to 6 cores, joined by tunnels (`testing/separate-machines.md`), with round trips of 2 ms or more on each link. That page has the commands and settings.
The tunnels are much slower than a real network, their speeds vary, and the processors differ by up to a factor of two. Each figure is from one run.

**Eight machines** were set up by `tidecast configure`, with TLS and a 50 ms bound. They were upgraded from 0.3.0 by the documented steps, and exports from before and after were equal.
`tidecast torture record` then ran through nine power cuts, six of them at all five voters. A second run, on the voters alone and with frequent checkpoints, had four more cuts of all five.
Every promise held over 1.87 million acknowledged writes.

**65 machines** each held the `trading` table of 30 million keys, of which 28.5 million exist at a time and use 13.3 GB. They formed a binary tree, with a 100 ms bound, a 1 s election timeout and
no checkpoints. Loading took 8.5 minutes, and tables refused reads for 2.1% of that time. In the tests below, local readers on the 60 plain replicas made 1.2 million checked reads a second in all.
No answer was wrong, no write was lost, and all 65 hashes were equal at the end.

| Writes offered a second | Writes held | Reads refused | At the worst replica |
|---|---|---|---|
| 70,000 | 70,000 | 0.4% | 1.0% |
| 125,000, about what the network carries | 124,600 | 1.1% | 2.8% |
| 250,000, in two runs | 161,800 and 182,300 | 2.0% and 1.5% | 38% and 17% |
| 350,000 | 151,700 | 1.1% | 14% |

Each of those lasted 30 to 40 s, and wrote about a million of the keys. These faults were staged during nine minutes of 70,000 writes a second:

| Fault | Result |
|---|---|
| A rolling restart of all 65 | It took 56 s. Each node served 0.21 to 0.95 s after its start, with a median of 0.44 s. None needed a snapshot. |
| Ten empty replicas at once | They served after 54 to 226 s, at the speed of their links. The other replicas refused 0.3% of reads meanwhile. |
| The primary killed | Reads were refused for about 1 s, and the slowest acknowledgement took 2.0 s. The node served again 28 s after its start, from 21 GB of log. |
