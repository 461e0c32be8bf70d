# The figures of 0.9.0

## The method

Release 0.8.0 (`21b4d115`) and `809ba4db` ran in turn, three times each, on one 32-core EPYC of family 25, with the labs and loads of [the manual](../docs/performance.md#method). The rounds had the seeds 3301, 3302 and 3303.
Nothing was tuned on those seeds or mixes, and no answer was wrong. No run was left out or repeated. About 80 GB of the machine's memory was touched first, since [untouched memory is slow](fair-measure.md#what-refuses-reads-near-3-million).
Only `3d749621` changed the product's paths later. It doubles the batches where four or more threads decide, and no lab of the comparison has over three.

A script gave the commands that `benchmarks/run` and `benchmarks/recovery.py` give, and kept only these figures. Its sweep had tables of 512 MiB, and its floor ran for 1 s.

**Each release ran its own benchmark, and the two differ.** That of 0.9.0 names its fields, sends binary requests, and numbers every write with `ONCE`. That of 0.8.0 gives offsets, and numbers no `fields` write unless it is asked to.
So each row compares what a user of that release would send, and not the same bytes.

## Beside 0.8.0

| Figure | 0.8.0 | 0.9.0 | Ratio of medians |
|---|---|---|---|
| **Floods of `trading`, in million writes/s** | | | |
| 8 replicas | 1.05, 1.15, 1.02 | 1.17, 1.33, 1.18 | 1.13 |
| The same, with more records and turnover | 0.80, 0.81, 0.82 | 0.88, 1.08, 0.96 | 1.17 |
| Five nodes | 1.74, 1.88, 1.88 | 1.85, 1.96, 1.79 | 0.99 |
| 16 replicas | 0.79, 0.85, 0.78 | 0.88, 0.96, 0.87 | 1.11 |
| 64 replicas | 0.17, 0.19, 0.18 | 0.19, 0.18, 0.18 | 1.01 |
| **Median lag, in µs** | | | |
| 8 replicas, paced | 133, 131, 137 | 141, 115, 139 | 1.05 |
| The same, on the real disk | 150, 141, 139 | 135, 103, 122 | 0.87 |
| 16 replicas, 1.5 million `fields` writes/s | 154, 143, 121 | 147, 83, 160 | 1.03 |
| **Fail-overs** | | | |
| Freezes with no read refused, of 15 | 0, 0, 0 | 14, 13, 12 | |
| Kills with no read refused, of 12 | 0, 0, 0 | 7, 12, 11 | |
| **Python, in µs** | | | |
| A pipelined write | 15.5, 9.7, 14.1 | 3.5, 1.5, 1.8 | 0.13 |
| A lone local read of three keys | 9.0, 8.4, 8.5 | 3.1, 1.6, 1.6 | 0.19 |

In two of 0.8.0's runs on 16 replicas the host withheld 1.4 and 1.5% of the time, so that row's gain is the least sure. Where the ranges overlap, no difference is shown.

## What got slower

| Figure | 0.8.0 | 0.9.0 | Ratio | Cause |
|---|---|---|---|---|
| Writes resume after a freeze, median ms | 6.9, 6.7, 6.9 | 15.5, 15.0, 15.3 | 2.2 | [The longer wait](voters-word.md#the-wait-before-an-election), by design |
| The same after a kill with no death notice | 7.5, 7.6, 8.0 | 16.1, 15.8, 16.3 | 2.1 | The same |
| The longest refusal after a freeze, ms | 6.3, 5.0, 5.9 | 1.1, 0.6, **34.2** | | One run's worst try, which was not traced. 0.8.0 had one of 30.1 after a kill. |
| The whole load on 64 replicas, million writes/s | 0.66, 0.78, 0.65 | 0.45, 0.49, 0.49 | **0.74** | [Its writes are now numbered.](#with-numbered-writes-on-both-sides) |
| Its reads, million/s | 19.4, 14.4, 14.5 | 12.6, 16.8, 12.5 | 0.87 | It did not recur in the second series. |
| 16 replicas, of 3 million `fields` writes/s | 3.00, 2.60, 2.46 | 1.94, 2.66, 2.18 | 0.84 | The same numbering |
| Reads refused in the flood of 8 replicas, % | 0.04, 0.01, 0.04 | 0.17, 0.06, 0.07 | 1.9 | Not traced |
| Reads refused in the flood of 64, % | 1.1, 0.05, 0.03 | 0.36, 0.07, 0.56 | | [K1560](bugs/K1560-more-refusals-on-saturated-cores.md) |
| Reads served there, of a million a second | 0.21, 0.29, 0.26 | 0.04, 0.15, 0.08 | 0.31 | Not traced. |
| A lone local read of three keys from C, ns | 522, 356, 403 | 672, 674, 758 | 1.7 | It is now [by name](reads-in-batches.md#names), where it was by range. |
| The same from Java | 1,281, 1,135, 1,207 | 2,052, 2,157, 2,080 | 1.7 | The same |
| A pipelined write from Java, ns | 2,298, 2,033, 2,028 | 2,379, 2,186, 2,773 | 1.2 | Not traced |

## With numbered writes on both sides

The two slower rates of `fields` might be the product's or the load's. So 0.8.0, with and without `--once`, took turns with `82aa751c` on another such machine. The seeds were the same, each run had a fresh lab, and no answer was wrong.

| Figure | 0.8.0 | 0.8.0 with `--once` | 0.9.0 |
|---|---|---|---|
| The whole load on 64 replicas, million writes/s | 0.69, 0.78, 0.75 | 0.42, 0.44, 0.46 | 0.49, 0.59, 0.43 |
| Its reads, million/s | 9.4, 17.5, 12.5 | 14.4, 16.4, 17.7 | 13.9, 16.7, 18.4 |
| Refused, % | 0.009, 0.0003, 0.002 | 0.006, 0.003, 0.001 | 0.005, 0.002, 0.002 |
| `apply_to_serve`, µs | 205 / 4,129; 182 / 406; 188 / 406 | 178 / 442; 193 / 532; 172 / 393 | 180 / 410; 172 / 369; 184 / 2,195 |
| 16 replicas, of 3 million writes/s | 3.00, 2.54, 2.20 | 2.18, 2.44, 1.75 | 2.05, 2.97, 2.05 |

**So numbering accounts for both.** With it, 0.8.0 is no faster than 0.9.0, and on 16 replicas `ONCE`'s window limited all five numbered runs that missed the rate. Unnumbered writes were not timed on 0.9.0, whose benchmark sends none.

## Every run

These are the first series. Each line is one run. `w` is thousands of writes a second, `r` millions of reads, and `x` the percentage refused. `s`, `a` and `k` are `send_to_serve`, `apply_to_serve` and the acknowledgement, as p50/p99 in µs.
`N` marks a run that missed 98% of a rate, with the start of its `limit`, and `st` the percentage that the host withheld, if over 0.5.

| Name | Run |
|---|---|
| `8P`, `8dP` | 8 replicas, paced, in memory and on the real disk |
| `8T`, `8U`, `5T`, `16T`, `64T` | The floods. `8U` has the second mix. |
| `L`, `Vu`, `Vs` | The sweep at so many thousand writes a second: Tidecast, and Valkey unsynced and synced. Valkey ran in 0.8.0's turns, under the newer benchmark. `floor` has the same five rates. |
| `64` | The whole load |
| `freeze`, `kill` | `ok` counts the tries with no refusal. `ref` and `lib` are the most refused and a library's wait, as median/worst ms. The two `x` are between the faults and during them, and the second includes reads of the struck node. |
| `bind` | For C, Java and Python: ns for a pipelined write, a local read and a remote read, and the reads refused |
| `fills` | Thousands a second, down the manual's first column and then its second |
| `reads` | The rows of `benchmarks/reads.py` for named fields, in ns at both sizes. C++: local, x64, remote on 1, 4, 16 and 64 threads. Java: local. C++: remote x16, x64 and x1024, fall-back, and its x64. Java: x64, remote x1024. Python: local, remote, x64, remote x1024. |
| `mirror`, `crowd` | The rows of [the mirror](mirror-readers.md), in million reads a second on four threads, and of [the crowd](sorting-changes.md), as thousand writes/s:consumers gone:p50/p99 µs |
| `starts` | ms for 1 and 100 mirrors with a group, and then with none, at 3 and then 30 million keys. `list` is a listing in each of those four cases. |

### Round 1, 0.8.0

    8P w500 x0.12 r0.96 s133/373 a20/95 k467/2163 Noffer
    8T w1045 x0.041 Nstand
    8U w803 x0.23 Nstand st0.6
    L100 w100 s74/178 a13/51
    L250 w250 s79/176 a14/51
    L500 w500 s83/199 a16/54
    L1500 w1499 s154/2130 a19/74
    L3000 w2996 s291/1884 a27/110
    freeze w635 ok0/15 ref4.5/6.3 lib6.9/7.6 x0.037 x7.8
    kill w594 ok0/12 ref4.7/9.7 lib7.5/12.4 x0 x4.2
    64 w662 x0.0012 r19.40 a184/434 Nflow_
    Vu100 w100 s532/1065
    Vu250 w250 s1819/26739
    Vu500 w273 s855638/1459618 N
    Vs100 w100 s2130/4129
    Vs250 w139 s687866/1291846 N
    5T w1738 x0.39 Nappli st1.3
    16T w790 x0.9 r0.29 Nflow_ st1.4
    8dP w500 x0.3 r0.93 s150/446 a22/143 k2081/7012 Noffer st0.8
    64T w167 x1.1 r0.21 Nflow_ st0.7
    bind 800,522,71369,0 2298,1281,59508,0 15468,8985,77554,0

### Round 1, 0.9.0

    8P w500 x0.055 r0.90 s141/565 a20/111 k664/3932 Noffer st1.1
    8T w1168 x0.17 Nstand st0.5
    8U w875 x0.081 Nstand
    L100 w100 s73/172 a17/57
    L250 w250 s82/190 a17/84
    L500 w500 s85/201 a19/73
    L1500 w1498 s147/328 a22/91
    L3000 w1936 s553648/1056965 a22/78 Nprima
    floor 11/32 11/30 11/29 12/33 13/37
    freeze w612 ok14/15 ref0.0/1.1 lib15.5/16.0 x0.034 x5.5
    kill w636 ok7/12 ref0.0/1.9 lib16.1/19.9 x0.036 x3.7
    64 w454 x0.0057 r12.57 a203/430 Nflow_
    5T w1854 x0.11 Nappli
    16T w879 x0.2 r0.32 Nstand
    8dP w500 x0.019 r0.97 s135/279 a19/67 k2130/4850 Noffer
    64T w186 x0.36 r0.04 Nflow_
    bind 624,672,61175,0 2379,2052,58299,0 3476,3148,52095,0
    fills 1515 1833 438 1037 421 348 1659 1434 516 1211 525 341
    reads 308/322 85/85 45969/46798 28635/21568 11832/11245 4283/3508 1233/1901 3631/3594 1416/1484 356/466 338/362 92/91 179/182 669/527 991/1032 67117/53458 460/742 1937/1872
    mirror 8.02 7.13 7.88 6.93
    crowd 1499:0:665/3064 1500:0:810/3362 1500:0:4509/10339 1500:0:56925/129243 1500:0:1148/3252 1500:0:5295/14921
    starts 31 270 160 423 32 250 1138 1413 list 0.6 448.6 0.5 6619.6

### Round 2, 0.8.0

    8P w500 x0 r0.96 s131/252 a17/73 k483/1376 Noffer
    8T w1148 x0.013 Nstand
    8U w814 x0.038 Nstand
    L100 w100 s69/170 a14/49
    L250 w250 s71/199 a14/56
    L500 w500 s86/199 a14/51
    L1500 w1499 s143/307 a17/65
    L3000 w2598 s171966/310378 a20/85 Nunkno
    freeze w647 ok0/15 ref4.5/5.0 lib6.7/7.7 x0.0034 x7.7
    kill w666 ok0/12 ref4.8/30.1 lib7.6/13.5 x0.018 x4.3
    64 w783 x0.043 r14.36 a186/442 Nflow_
    Vu100 w100 s524/999
    Vu250 w250 s1589/2818
    Vu500 w266 s880804/1493172 N
    Vs100 w100 s2048/3834
    Vs250 w163 s452985/939524 N
    5T w1878 x0.24 Nseque
    16T w849 x0.0093 r0.31 Nflow_
    8dP w500 x0.0017 r0.94 s141/311 a20/82 k1720/3736 Noffer
    64T w185 x0.049 r0.29 Nflow_
    bind 674,356,55692,0 2033,1135,57886,0 9667,8431,69673,0

### Round 2, 0.9.0

    8P w500 x0 r0.98 s115/260 a17/88 k500/1524
    8T w1333 x0.064 Nstand
    8U w1079 x0.078 Nstand
    L100 w100 s57/141 a12/38
    L250 w250 s65/166 a13/45
    L500 w500 s75/172 a16/57
    L1500 w1500 s83/195 a17/75
    L3000 w2661 s180355/273744 a22/120 Nwindo
    floor 9/18 9/18 10/24 10/21 12/19
    freeze w699 ok13/15 ref0.0/0.6 lib15.0/15.6 x0.025 x5.1
    kill w739 ok12/12 ref0.0/0.0 lib15.8/16.6 x0.043 x3
    64 w489 x0.00088 r16.80 a186/393 Nflow_
    5T w1959 x0.0015 Nappli
    16T w960 x0 r0.33 Nflow_
    8dP w500 x0 r1.00 s103/229 a15/76 k1655/3670
    64T w176 x0.067 r0.15 Nflow_
    bind 616,674,59147,0 2186,2157,58317,0 1530,1599,70088,0
    fills 1709 1649 488 1121 804 331 1769 1536 465 981 503 301
    starts 30 263 134 391 35 239 1222 2962 list 0.6 616.4 0.7 7074.0
    reads 352/518 88/137 57247/55810 29261/27085 11180/11969 4030/4472 1277/1794 3616/3959 1448/1476 454/521 454/426 99/93 186/196 503/595 995/1110 54315/55490 775/486 1737/1470
    mirror 7.62 6.61 7.30 6.63
    crowd 1500:0:730/3263 1500:0:767/2174 1500:0:5979/13135 1500:0:73441/183175 1500:0:1089/3001 1500:0:6750/15646

### Round 3, 0.8.0

    8P w500 x0.017 r0.96 s137/352 a20/84 k512/2081 Noffer
    8T w1020 x0.035 Nstand
    8U w821 x0.027 Nstand
    L100 w100 s67/166 a15/45
    L250 w250 s76/172 a16/44
    L500 w500 s87/193 a18/54
    L1500 w1499 s121/256 a20/78
    L3000 w2456 s213910/432013 a23/102 Nunkno
    freeze w601 ok0/15 ref4.5/5.9 lib6.9/8.4 x0 x7.5
    kill w604 ok0/12 ref4.7/4.9 lib8.0/15.4 x0.093 x3
    64 w648 x0.0036 r14.49 a182/434 Nflow_
    Vu100 w100 s516/1130
    Vu250 w250 s1524/2818
    Vu500 w276 s813695/1442841 N
    Vs100 w100 s1917/3146
    Vs250 w153 s452985/763363 N
    5T w1880 x0.24 Nseque
    16T w776 x1.5 r0.27 Nflow_ st1.5
    8dP w500 x0 r0.96 s139/315 a20/79 k1819/4030 Noffer
    64T w178 x0.026 r0.26 Nflow_
    bind 650,403,52486,0 2028,1207,72462,0 14111,8475,88411,0

### Round 3, 0.9.0

    8P w500 x0.0084 r0.99 s139/336 a19/88 k516/1671
    8T w1177 x0.066 Nstand
    8U w955 x0.086 Nstand
    L100 w100 s73/176 a16/63
    L250 w250 s96/209 a16/41
    L500 w499 s100/236 a16/68
    L1500 w1499 s160/352 a19/78
    L3000 w2177 s394265/738198 a25/95 Nwindo
    floor 11/31 10/27 11/28 12/31 14/30
    freeze w573 ok12/15 ref0.0/34.2 lib15.3/15.8 x0.037 x5.6
    kill w630 ok11/12 ref0.0/0.2 lib16.3/21.8 x0 x3.7
    64 w491 x0.01 r12.47 a184/426 Nflow_
    5T w1793 x0.014 Nappli
    16T w867 x0.14 r0.35 Nflow_
    8dP w500 x0.019 r0.95 s122/287 a17/80 k1769/4784 Noffer
    64T w179 x0.56 r0.08 Nflow_
    bind 602,758,65741,0 2773,2080,73507,0 1788,1644,71199,0
    fills 1859 1661 411 1008 590 292 1595 1440 411 949 671 309
    mirror 8.53 6.50 7.41 6.59
    crowd 1500:0:738/3173 1500:0:1041/4434 1500:0:4917/12716 1500:0:83963/199271 1500:0:1095/3299 1500:0:7248/16679
    reads 321/495 87/89 47459/49160 18861/17499 11076/11067 3105/3416 1597/1378 3431/3622 1390/1497 404/454 373/504 111/88 181/190 565/607 1027/968 67243/60454 469/428 1819/1421
    starts 31 218 159 366 17 260 1204 2365 list 0.7 636.7 0.7 6848.1
