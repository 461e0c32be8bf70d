# The figures of release 0.5.1

All runs had `SEED=23 SECONDS_EACH=3 MIX=38,29,19,14`, on three 32-core AMD EPYC virtual machines of family 25. Nothing was tuned on that mix.
It logs 247 bytes a write where the usual one logs 192, so its rates cannot be set beside [those of 0.5.0](figures-0.5.0.md).
Rates are in millions a second, and lags are p50/p99 in µs. Each entry is one run, with the percentage of reads refused in brackets. E marks a needless election.
No run had a wrong answer. Runs without an event also count the handovers by the judge, and had none.

| Machine | Code | The host |
|---|---|---|
| First | 18ac9f3 | It withheld 0.4 to 3% of the time in the first old round, and under 0.25% afterwards. |
| Second | 18ac9f3 | It withheld under 0.25% where that was counted, yet most runs were slower and refused more, those of 0.5.0 too. The cause is not known. |
| Third | 443c969, whose short repairs [have no lead](repairs-and-the-pace.md#the-lead-was-taken-out-again) | It was busy in the first round. |

## Old against new

Old is the hot path of 0.4.0 with this release's seating of threads and meters. They ran in turn on the first machine, and the ratio is of the medians.

| Replicas and load | Old | New | Ratio | Target |
|---|---|---|---|---|
| 8, most | 1.07 (0.64), 1.40 (1.2), 1.43 (1.5) | 1.52 (0.03), 1.68 (0.06), 1.70 (0.09) | 1.20 | 3, or 2.2 times: missed |
| 8, one account | 1.04 (0.63), 1.38 (3.7), 1.35 (1.6) | 1.48 (0.01), 1.60 (0.01), 1.71 (0.07) | 1.19 | The same: missed |
| 8, real disk | 1.09 (0.64), 1.25 (0.17), 1.56 (0.33) | 1.63 (0.03), 2.00 (0.23), 1.89 (0.14) | 1.51 | |
| 8, most: ns of the primary's node thread | 928, 692, 698 | 520, 503, 438 | 0.72 | 310, or half: missed |
| Of its sequencer | 494, 508, 507 | 426, 386, 419 | 0.83 | |
| Of its client threads together | 539, 499, 592 | 579, 554, 417 | 1.03 | |
| Of a standby | 754, 639, 637 | 642, 516, 556 | 0.87 | |
| Of a replica, at 247 bytes in both | 530, 525, 373 | 603, 500, 431 | 0.95 | 210, or 0.6 times, and 150 bytes: missed |
| Of receiving | 191, 184, 143 | 183, 152, 134 | 0.83 | |
| Of the switch | 398, 344, 322 | 314, 300, 307 | 0.89 | |
| 16, most | 0.90 (0.95), 0.94 (0.47), 0.96 (0.57) E | 1.08 (0.22), 1.11 (0.16), 1.14 (0.11) | 1.18 | 2.5, or 1.6 times: missed |
| 16, ten adds | 0.52 (0.96), 0.54 (0.49), 0.54 (0.69) | 0.65 (0.17), 0.65 (0.05), 0.67 (0.08) | 1.20 | 1.2: missed |
| 16, turnover, in changes | 1.25 (0.45), 1.32 (0.30), 1.28 (2.4) | 1.45 (0.08), 1.51 (0), 1.52 (0.14) | 1.18 | 3: missed |
| 64, `trading`, real disk | 0.27 (1.2), 0.28 (1.3), 0.29 (1.5) | 0.29 (0.06), 0.28 (0.58), 0.29 (0.04) | 1.04 | 0.75, or 1.6 times: missed |
| 64, `fields` at 1.5 | 1.25 (2.5), ended by an election, 1.23 (15) | 1.45 (0.83) E, 1.49 (0.45), 1.50 (0.17) | 1.20 | Held (0.2): in one run |
| Its `apply_to_serve` p50 | 197, none, 168 | 203, 186, 190 | 1.04 | 50: missed |
| The same with reads | 1.07 (2.9), 1.06 (1.9), 1.31 (2.0) | 0.84 (0.19), 1.07 (0.09), 0.88 (0.10) | 0.82 | 0.8 (1): met, but with fewer reads |
| Reads served, of 20 offered | 7.1, 9.3, 9.2 | 10.0, 11.0, 11.9 | 1.20 | 20: missed |

The old code's election at 16 replicas gave eight `UNKNOWN` answers. The new code gave none in any run.

## 0.5.0 against 0.5.1

This is the first run of `eight`, in turn. On the second machine 0.5.1 looked worse, and on the third better, so **no gain is shown**. The third machine was added because of the second's result and the later commit.

| Machine | Figure | 0.5.0 (debe87a) | 0.5.1 | Ratio |
|---|---|---|---|---|
| Second | Held | 1.32 (2.4), 1.45 (0.09), 1.24 (0.60) | 1.41 (1.4), 1.04 (6.9), 1.00 (16) | 0.79 |
| | A standby's ns | 657, 681, 677 | 594, 893, 926 | 1.32 |
| | A replica's ns | 582, 576, 704 | 591, 651, 522 | 1.02 |
| Third | Held | 1.32 (1.7), 1.50 (0.04), 1.64 (0.15) | 1.40 (0.40), 1.73 (0.03), 1.75 (0.25) | 1.15 |
| | A standby's ns | 655, 641, 555 | 671, 531, 510 | 0.83 |
| | A replica's ns | 563, 477, 427 | 568, 520, 475 | 1.09 |

The slowest standby set the limit in the two bad runs, which were not traced. In the first run of 0.5.0 on the third machine, the primary seems to have changed just beforehand.

## The new code alone

These ran on the second machine. `overload` has the idle connection's lag, and no node needed a catch-up in it.

| Load | Runs | Target |
|---|---|---|
| `minute`, 8 | 1.46 (0.34), 1.32 (1.6), 1.35 (1.2), with 0.97 to 1.00 of reads | 1.5 (0.02): missed |
| Its `send_to_serve` | Queued for 1.0, 3.4 and 3.4 s at p50 | 90/300: missed |
| Its `apply_to_serve` | 85/512, 84/770, 95/754 | p99 50: missed |
| The same with the usual mix | 1.50 (1.5); 664/90,178 from sending, and 63/1,524 from applying | Held, and otherwise missed |
| `overload`, 8 | 1.44 (0.35) 311/1,008, 1.49 (1.0) 291/1,147 | (0.5) and 1,000: the lag is met only at p50, and the share in two runs of these ten |
| 16 | 1.08 (0.55) 352/1,098, 1.02 (1.9) 336/1,524 | |
| 64 | 0.28 (1.3) 496/1,376, 0.28 (2.5) 471/2,048 | |
| 64, `fields` | 1.60 (0.36) 471/1,130, 1.35 (5.2) 565/5,964 | |
| The same with reads, of which 11.3 and 11.4 were served | 0.83 (1.9) 414/1,671, 0.87 (1.5) 442/1,704 | |
| Whole reads, with `send_to_serve` | 24.2 (1.8) 254/6,357, 25.8 (0.04) 180/2,327 | No slower: 0.5.0 gave 23 to 26 on other machines |
| Range reads | 39.5 (0.82) 197/6,226, 47.6 (0.49) 174/2,851 | It gave 41 to 49 |

## Recovery

Times are in ms. Each cell has the median and the worst, and then every try, with a semicolon between labs. These ran on the second machine unless a row says otherwise.
**The labs of 16 held only 0.82 to 1.04 of the 1.5 million `trading` writes offered**, so each of their events struck during an overload.

| Event | All serve after | A library's writes after | The most that one node refused in all | Refused between tries, % |
|---|---|---|---|---|
| `freeze` | **5.8 and 394**: 394, 9.1, 6.0, 8.3, 6.6, 5.6, 5.2; 5.5, 5.7, 7.4, 5.5, 5.3, 6.8, 6.7; 5.7, 5.5, 5.8, 6.0, 5.7, 5.4 | **6.7 and 109**: 109, 15.6, 6.5, 8.4, 7.5, 7.2, 6.5; 6.2, 6.7, 8.0, 5.9, 6.2, 7.1, 7.6; 6.6, 6.9, 6.6, 6.4, 6.5, 6.1 | **10.9 and 172**: 172, 16.2, 16.1, 8.9, 14.5, 11.0, 18.2; 10.8, 4.9, 7.3, 5.8, 8.6, 5.7, 8.7; 10.9, 25.6, 12.0, 15.8, 4.5, 4.1 | 2.5 E, 0.20, 0.78 |
| `isolate` | **6.9 and 9.0**: 6.6, 6.5, 9.0, 7.8, 6.6, 6.9, 7.0; 7.4, 7.4, 6.9, 7.5, 6.3, 8.2, 6.2; 7.1, 6.5, 6.4, 6.9, 6.6, 8.7 | **9.0 and 26.5**: 11.0, 9.2, 11.1, 26.5, 8.8, 9.7, 11.9; 7.9, 9.0, 7.4, 8.1, 10.1, 9.8, 8.1; 8.4, 7.3, 7.5, 7.9, 6.8, 9.3 | **9.3 and 35**: 15.1, 11.7, 9.3, 11.1, 7.2, 6.0, 6.2; 9.2, 4.5, 6.4, 6.1, 4.8, 4.4, 4.6; 18.6, 33, 21.6, 26.3, 19.1, 35 | 1.3, 0.33, 5.3 |
| `kill` | **6.0 and 378**: 7.5, 5.7, 6.0, 5.7, 55, 5.8, 6.3; 5.3, 5.3, 5.2, 103, 10.9, 5.5, 5.9; 378, 103, 6.3, 5.7, 80, 5.9 | **7.9 and 18.8**: 8.1, 6.5, 7.0, 13.3, 10.1, 6.3, 7.5; 8.2, 6.3, 7.9, 18.8, 12.5, 7.1, 7.6; 7.9, 5.9, 11.8, 10.5, 7.2, 8.3 | **15.2 and 429**: 12.2, 14.2, 5.3, 9.1, 25.9, 4.7, 31; 5.2, 4.6, 4.5, 72, 29.2, 8.8, 11.4; 429, 79, 19.4, 15.2, 36, 20.0 | 1.1 E, 1.5, 4.6 |
| `stall` | **9.1 and 10.9**: 9.0, 9.3, 9.1, 8.9, 8.9, 9.1, 10.5; 10.0, 10.9, 8.9, 9.2, 10.2, 9.1, 10.1; 8.9, 9.1, 9.3, 8.7, 8.8, 10.3 | **6.6 and 16.6**: 7.1, 6.8, 6.7, 13.6, 6.1, 6.6, 5.9; 6.6, 6.3, 6.5, 6.7, 6.0, 6.1, 16.6; 6.7, 6.1, 5.9, 6.0, 8.6, 15.4 | **23.2 and 49**: 18.0, 17.1, 14.0, 25.4, 8.0, 13.1, 17.4; 14.5, 37, 23.6, 15.7, 23.2, 22.5, 34; 31, 47, 43, 28.1, 16.3, 49 | 0.97, 3.1, 5.0 |

The medians meet the targets of 10 for reads and 12 for writes. The worst case of 25 is met for `isolate`, and missed by one `freeze` and five of the kills, which were not traced.
No client saw `UNKNOWN`. Every stall ended within the target of 12, but with the refusals of the next 100 ms only one try met it.

| Event | Each try | Target |
|---|---|---|
| `pause`, with 0.84 to 0.92 held | **931 and 1,462**: 623, 1209, 1022, 844, 931; 1175, 398, 1216, 698, 823; 1462, 554, 672, 1214, 949 | 300, or 1.25 times the floor: missed |
| `rejoin`, with 0.63 to 0.73 held: the paused ones | **339 and 392**: 301, 334, 357; 335, 356, 339; 312, 375, 392 | 600: met |
| The wiped one | **2,174 and 3,398**: 1529, 1682, 1630; 1975, 2374, 2174; 3229, 3123, 3398 | 2,000: met in four of nine |
| `cut-off` | **1,883 and 2,293**: 1883, 1883, 1842; 1962, 2293, 1958; 1871, 1667, 1756 | 3,000: met |
| The same on the third machine | **1,779 and 1,946**: 1825, 1946, 1770; 1796, 1779, 1757; 1734, 1712, 1819 | Met, with no election on either |

During a pause the others' `apply_to_serve` p50 went from 135 to 137, 122 to 135 and 137 to 135, where the target allows 10%.
The floor was not measured in these runs. [A trace](returning-replica.md#one-pause) put `pause` at 1.4 to 2.5 times its floor. Whether a standby fell behind in `cut-off` was not recorded.

The target for `loss` is 5 ms, with each frame resent about once. The median of `burst` meets it, and `burst-replicas` misses it.

| Event and machine | All serve after | Frames resent | The most that one node refused in all | Refused between tries, % |
|---|---|---|---|---|
| `burst`, second | **4.7 and 32**: 4.0, 5.2, 5.1, 4.7, 6.2, 4.5, 4.3; 4.6, 32, 15.7, 0.3, 15.1, 5.2, 0.8; 7.3, 0.6, 5.0, 4.5, 3.9, 1.6 | **131 and 140**: 134, 112, 88, 96, 121, 111, 108; 131, 135, 90, 134, 136, 132, 140; 133, 132, 134, 124, 96, 131 | **59 and 140**: 30, 58, 40, 13.2, 46, 16.3, 26.3; 97, 127, 131, 116, 131, 102, 140; 104, 22.4, 63, 48, 32, 59 | 0.74, 7.4, 7.7 E |
| `burst`, third | **3.8 and 7.9**: 2.7, 4.4, 3.0, 3.3, 3.9, 7.9, 2.7; 4.0, 3.2, 3.8, 3.4, 4.2, 4.2, 5.2; 3.1, 0.4, 2.4, 4.9, 4.8, 3.2 | **105 and 144**: 93, 108, 92, 110, 106, 113, 102; 105, 112, 111, 129, 144, 113, 100; 99, 89, 90, 97, 96, 85 | **10.1 and 29.9**: 14.4, 29.9, 10.2, 10.1, 6.6, 14.3, 15.0; 3.9, 4.5, 4.3, 5.0, 5.4, 7.7, 11.4; 1.6, 0.4, 3.6, 12.2, 20.9, 22.1 | 1.2, 0.52, 2.1 E |
| `burst-replicas`, second | **18.7 and 53**: 10.6, 17.1, 10.8, 12.5, 22.7, 17.6, 14.7; 18.2, 52, 29.4, 23.1, 53, 29.4, 10.8; 12.4, 18.7, 17.9, 24.4, 46, 34 | **103 and 186**: 63, 81, 66, 88, 115, 154, 88; 95, 154, 87, 113, 71, 74, 64; 104, 103, 143, 132, 186, 181 | **95 and 163**: 67, 28.9, 25.5, 16.9, 52, 39, 29.8; 131, 159, 135, 124, 162, 163, 143; 68, 66, 103, 88, 136, 95 | 0.88 EE, 6.5, 5.5 EE |
| `burst-replicas`, third | **18.4 and 30**: 19.2, 18.4, 22.5, 29.5, 30, 21.0, 19.4; 15.7, 14.6, 16.9, 23.3, 18.0, 16.1, 18.9; 15.1, 15.7, 13.3, 16.1, 19.2, 16.1 | **68 and 114**: 67, 61, 82, 114, 109, 79, 75; 64, 55, 67, 91, 77, 64, 78; 59, 66, 58, 67, 75, 68 | **19.4 and 31**: 21.2, 27.5, 31, 30, 30, 26.2, 26.2; 17.3, 14.8, 17.0, 24.6, 18.1, 16.3, 19.2; 18.6, 17.9, 13.3, 16.1, 19.4, 23.8 | 0.28, 2.6, 0.31 |

## Not taken again

`minute` at 16 replicas, `large`, `two-kills` and `steady` did not run. [long-pauses.md](long-pauses.md) has the first two with the hot path of 0.5.0, and a node's resident size of 14.9 to 15.7 GB, against a target of 13.8.
