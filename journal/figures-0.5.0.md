# The figures of release 0.5.0

The machines were two 32-core AMD EPYCs of family 25, with `SEED=7 SECONDS_EACH=3`. Rates are in millions a second, shares refused in percent, and lags are p50/p99 in µs.

## Old against new

Old is the hot path of 0.4.0 with this release's lab and meters, and new is 9ae9787. They ran in turn. Each entry is one run, with the share refused in brackets.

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

## The new code alone

This is df453b6. [Performance](../docs/performance.md) has the runs of `minute`, `overload` and the recovery groups, and these are the others.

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
