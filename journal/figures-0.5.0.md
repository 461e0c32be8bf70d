# The figures of release 0.5.0

The final figures are of 443663d, on four 32-core AMD EPYC virtual machines of family 25, with `SEED=11 SECONDS_EACH=3`. Rates are in millions a second, and lags are p50/p99 in µs.
Each entry is one run, with the percentage of reads refused in brackets. ‡ marks a `stalled_share` of 6 to 13%, and every other was under 0.8%.
E marks a needless election, after which a report has no such share. No run had a wrong answer, or a handover by the judge.

Every saturated `trading` run at 64 replicas that has the share is ‡, even when the runs around it were quiet. So the crowded lab may cause those stalls, and not the host. That was not traced.

## Old against new

Old is the hot path of 0.4.0 with this release's lab and meters. They ran in turn, and the ratio is of the medians. The host was busy during the first old run.

| Replicas and load | Old | New | Ratio | Target |
|---|---|---|---|---|
| 8, most | 1.27 (2.8), 1.57 (0.38), 1.28 (0.01) | 1.61 (0.14), 1.82 (0), 2.09 (0.11) | 1.42 | 3, or 2.2 times |
| 8, one account | 1.24 (0.71), 1.53 (0.54), 1.67 (3.5) | 1.68 (0.27), 1.71 (0), 1.98 (0.05) | 1.12 | The same |
| 8, real disk | 1.40 (2.8), 1.72 (1.8), 1.68 (4.1) | 1.81 (0.06), 1.68 (0.10), 1.86 (0.02) | 1.08 | |
| 8, most: ns of the primary's node thread | 710, 620, 780 | 449, 380, 351 | 0.54 | 310, or half |
| Of its sequencer | 556, 305, 333 | 378, 391, 391 | 1.17 | 310 |
| Of a standby | 731, 550, 617 | 545, 533, 448 | 0.86 | |
| Of a replica, at 192 bytes in both | 598, 434, 445 | 576, 493, 406 | 1.11 | 210, or 0.6 times; 150 bytes |
| 16, most | 1.01 (1.2), 1.10 (0.34), 1.19 (0.44) | 1.16 (0.09), 1.21 (0.09), 1.29 (0.22) | 1.10 | 2.5, or 1.6 times |
| 16, ten adds | 0.42 (2.4), 0.56 (0.37), 0.59 (0.60) | 0.53 (0.21), 0.60 (0.09), 0.63 (0.16) | 1.07 | 1.2 |
| 16, turnover, in changes | 1.03 (2.0), 1.25 (0.79), 1.35 (0.13) | 1.23 (0.12), 1.48 (0.54), 1.45 (0.09) | 1.16 | 3 |
| 64, `trading` | 0.24 (7.3) ‡, 0.31 (1.4) E, 0.33 (1.2) ‡ | 0.32 (11) ‡, 0.34 (0.18) ‡, 0.34 (0.11) E | 1.10 | 0.75, or 1.6 times |
| 64, `fields` at 1.5 | 0.99 (2.9), 1.39 (1.6), 1.27 (17) | 1.50 (0.58), 1.50 (0.12), 1.50 (0.07) | 1.18 | Held (0.2) |
| Its `apply_to_serve` p50 | 190, 178, 180 | 193, 195, 193 | 1.07 | 50 |
| The same with reads | 0.33 (5.8), 0.45 (2.9), 0.52 (2.5) | 0.42 (1.3), 0.44 (1.1), 0.44 (0.73) | 0.98 | 0.8 (1) |
| 16, `fields`, `send_to_serve` | 81/190, 85/209, 100/231 | 99/227, 92/260, 80/219 | | |
| Its `apply_to_serve` | 13/54, 13/69, 11/43 | 15/74, 15/97, 14/60 | | |
| Whole reads | 22.9 (1.5), ended by `UNKNOWN`, 23.9 (0.45) | 23.9 (1.3), 24.5 (0.03), 26.3 (0.09) | 1.05 | No slower |
| Range reads | 36.9 (0.73), 42.2 (0.46), 44.0 (0.94) | 40.9 (3.4), 44.4 (0.31), 48.8 (0.01) | 1.05 | No slower |

## The new code alone

| Load | Runs |
|---|---|
| `minute`, 8: `send_to_serve`, at 1.50 | 297,796/1,023,410 (0.90) E, 172/975 (0.09), 205/118,489 (0.07) |
| Its `apply_to_serve` | 100/573, 24/190, 32/246 |
| `minute`, 16 | 1.00 (1.9) E, 1.35 (0.96), 1.20 (1.0) |
| Reads served in those, of 1 offered | 0.25, 0.43, 0.39; 0.31, 0.46, 0.39 |
| `overload`, 8, with the idle connection's lag | 1.96 (0.01) 295/737, 1.83 (0.06) 287/655 |
| 16 | 1.29 (0.32) 324/762, 1.30 (0.39) 344/680 |
| 64 | 0.34 (1.2) 745/2,490 ‡, 0.32 (0.39) 541/2,916 ‡ |
| 64, `fields` | 1.51 (1.1) 582/3,015 E, 1.46 (0.72) 573/3,506 ‡ |
| The same with reads | 0.42 (1.4) 389/1,196, 0.41 (1.9) 512/1,884 |
| `large`, which has 5 replicas | 1.27 (0.02), 1.48 (0) |
| Its ns of the sequencer, the node thread, a standby and a replica | 477, 415, 641, 348; 393, 382, 537, 358 |
| 16, `fields`, `send_to_serve` | 125/274 (0), 130/270 (0), 87/246 (0.02) |
| Its `apply_to_serve` | 18/63, 18/65, 17/66 |
| Whole reads; range reads | 23.1 (0.29); 41.2 (0.09) |

The host was busy during the first `minute`. Why its reader falls so far short of the offer was not traced. `large` fitted in `memory = "13700MB"`, but a node's resident size was not measured. Both, and the stalls marked ‡, were [traced later](long-pauses.md).

## Catching up, and its floor

The floor is the pause times R / (A - R). R is the rate held during the event. A is one second over a plain replica's busy time for a write, in a saturating run that followed in the same lab.
`rejoin` borrows the A of `cut-off`. Times are in ms.

| Event | R | A | Floor | Each try |
|---|---|---|---|---|
| `pause`, 16 | 1.17 | 1.84 | 520 | 1,005, 1,031, 1,155, 1,545, 1,404 |
| Again | 1.21 | 1.95 | 490 | 1,016, 967, 1,030, 1,059, 830 |
| `pause`, 8 | 1.49 | 2.11 | 720 | 848, 997, 1,192, 1,118, 1,053 |
| `rejoin`, the paused ones | 0.75 | 1.38 | 360 | 578, 555, 565; 555, 488, 594 |
| The wiped one | 0.75 | | | 2,713, 8,585, 2,708; 6,328, 3,265, 2,918 |
| `cut-off` | 0.52 | 1.38 | 600, or 1,410 at the 0.81 held between cuts | 3,376, 3,618, 3,598 |

That A assumes a whole core, and among 16 replicas the switch shares it. Those labs held at most 1.27 and 1.20 of `trading`, and 0.83 of `records`.
Taking these for A, it is about R in `pause` and before a cut, so there is no finite floor unless the writers slow.

`pause` and `rejoin` are slower than they were at df453b6, whose figures are below, but the machines differed. Run in turn on one machine, `pause` showed no regression in the median.
It took 1,053 (1,321), 1,046 (1,125) and 824 (942) at a44cec1, before confirmations were spaced, and 747 (2,808), 934 (1,037) and 813 (1,237) at efaaba7, with the worst in brackets. `rejoin` was not compared.
During a pause the others' `apply_to_serve` p50 went from 135 to 135 and from 139 to 141 among 16, and from 60 to 67 among 8.

At 0.2 a replica receives about 20 writes in a turn, which is taken here for one frame. So 200 frames hold about 4,000 writes. That lab held 0.35 ‡, which makes **the floor 11 ms**, or 27 with the writes that keep coming.
The table has the median and the worst of ten tries. When the standbys lose the frames too, the writes stop, and a burst ends early if it causes an election.

| Event | All serve after | Frames resent | Refused between tries |
|---|---|---|---|
| `burst` | 3.8 and 37 E; 4.8 and 53 | 79 and 167; 107 and 205 | 7.7; 12 |
| `burst-replicas` | 15 and 20 E; 16 and 20 | 55 and 78; 59 and 78 | 0.53; 0.04 |

## A lost primary

A time limit ended the kills after three rounds of five, at 1.25 to 1.28. The stalls were at 1.11. No client saw `UNKNOWN`.

| Event | All serve after, ms | A library's writes after, ms |
|---|---|---|
| `kill` | 5.5, 5.5, 5.7, 5.5, 5.6; 5.5, 5.3, 5.3, 5.8, 7.5; 5.3, 5.3, 5.5, 8.0, 6.0 | 8.9, 6.5, 6.1, 31, 6.3; 11, 6.2, 8.2, 45, 7.6; 7.3, 18, 28, 27, 6.8 |
| Five earlier kills | 5.3 to 5.5 | 7.6 at worst in one run, and 49 in another |
| `stall` | 12.5, 9.1, 10.0, 11.1, 10.0, 9.7, 9.6, 9.3, 8.8, 10.4 | 35, 36, 18, 6.3, 6.4, 6.5, 5.7, 7.7, 6.4, 5.7 |
| Twenty earlier stalls, median and worst | 9.3 and 333; the worst node refused for 15 and 334 in all | 8.9 and 31 |
| The same at 0.75 | 9.5 and 11.4; it refused for 9.2 and 13 | 6.2 and 19 |

## Earlier: old against new

These runs had `SEED=7`, and came before [the last changes to the hot path](spacing-confirmations.md). Old is the hot path of 0.4.0 with this release's lab and meters, and new is 9ae9787. They ran in turn. Each entry is one run, with the share refused in brackets.

| Replicas and load | Old | New |
|---|---|---|
| 8, most | 1.30 (0.78), 1.34 (2.2), 1.49 (0.18) | 1.64 (0.07), 1.76 (0.07), 1.99 (0.29) |
| 8, one account | 1.39 (0.63), 1.46 (1.7), 1.39 (0.03) | 1.57 (0.04), 1.67 (0.01), 1.84 (0.18) |
| 8, `MIX=31,32,14,16` | 1.17 (0.30), 1.21 (0.87), 1.12 (0.12) | 1.49 (0.05), 1.49 (0.08), 1.90 (0.04) |
| 16, most | 1.11 (0.68), 1.16 (0.23), 1.18 (0.72) | 1.21 (0.12), 1.23 (0.14), 1.29 (0.15) |
| 16, ten adds | 0.55 (0.64), 0.55 (0.35), 0.57 (0.24) | 0.57 (0.18), 0.58 (0.14), 0.58 (0.59) |
| 16, turnover, in changes | 1.26 (0.31), 1.34 (0.11), 1.33 (0.64) | 1.42 (0.09), 1.33 (0.08), 1.47 (0.16) |
| 16, `fields`, `send_to_serve` | 104/221, 113/233, 77/197 | 96/219, 86/242, 100/240 |
| The same, `apply_to_serve` | 12/45, 12/39, 10/46 | 16/48, 15/58, 16/69 |
| 64, `trading` | 0.31 (1.5), 0.34 (0.84), 0.34 (0.88) | 0.26 (41), 0.29 (0.85), 0.27 (0.67) |
| 64, `fields` | 1.38 (1.5), 1.45 (2.3), 1.48 (1.9) | 1.18 (1.2), 1.24 (0.68), 1.31 (0.51) |
| The same with reads | 0.45 (2.7), 0.47 (3.3), 0.52 (2.1) | 0.36 (1.5), 0.38 (1.5), 0.37 (0.86) |
| Whole reads | 22.6 (0.98), 26.2 (0.41), 30.2 (0.31) | 24.9 (0.36), 27.1 (0.12), 26.4 (0.15) |
| Range reads | 41.9 (0.57), 46.4 (0.24), 53.6 (0.11) | 50.6 (0.40), 51.6 (0.10), 51.9 (0.07) |
| 8, most: ns of the primary's node thread | 763, 744, 666 | 439, 442, 346 |
| Of its sequencer | 428, 460, 457 | 407, 398, 303 |
| Of a standby | 565, 586, 570 | 575, 541, 445 |
| Of a replica | 458, 422, 404 | 456, 420, 347 |

At 64 replicas the new code holds 10 to 25% less, with flow control as the limit. [The cause](spacing-confirmations.md) was found later.
`first-working` (23d945a), with its logs on the real disk, gave 80/227, 60/168 and 75/207 for `fields` at 16 replicas, and 9/36, 10/39 and 9/36 from applying.

## Earlier: the new code alone

This is df453b6. Its recovery times in ms, as the median and the worst, were 570 and 661 (`pause`), 2,209 and 2,678 (`rejoin`), 3,014 and 3,746 (`cut-off`),
4.9 and 67 (`burst`), and 27 and 49 (`burst-replicas`). In `minute`, 8 replicas gave 219/13,107 (0.15), and 16 held 1.17 (1.3).

| Load | Runs |
|---|---|
| 8, most, on the real disk | 1.50 (0.06), 1.75 (0.02), 1.70 (0.01) |
| 8, `trading` at 1 million | 147/442 (0.03), 141/414 (0.01), 150/373 (0.01) |
| 16, `trading` at 750,000 | 186/1,688 (0.25), 184/4,653 (2.2), 147/795 (0.13) |
| 64, `trading` | 0.28 (4.9), 0.24 (13, with two needless elections), 0.27 (1.0) |
| 64, `fields` | 1.21 (5.8), one ended by an election, 1.23 (0.62) |
| Tidecast, `fields` at 100,000 | 62/147, 62/164, 68/176 |
| At 500,000, and at 1.5 million | 75/170, 69/197, one ended by an election; 91/215, 88/205 |
| Valkey at 100,000, unsynced | 512/1,065, 512/1,024, 541/1,049 |
| Synced | 4,653/8,258, 1,966/3,277, 1,901/3,473 |
| Valkey's most, unsynced and synced | 0.32, 0.28, 0.27; 0.15 |
| Reads over RESP from one replica, Tidecast and unsynced Valkey | 0.82, 0.56; 0.45, 0.48, 0.48 |

Time limits cut off the 20 kills of `fail-over` (200 s for the group), each round of `benchmarks/run` in its synced Valkey part, and the second `overload` at 64 replicas.
`overload` had one needless election at 64 replicas. Between its events, `loss` refused 1.1% and 6.2% of reads.
