# The manual's tables for 0.8.0

These tables were the manual's page on performance for release 0.8.0. [figures-0.8.0.md](figures-0.8.0.md#the-release) names the commits.

## Method

Every node, the software switch and the load ran on one 32-core AMD EPYC virtual machine that shares its host. The defaults were on: encryption, synced logs
and the 1 ms bound. There were 1 million keys, and **memory stood in for the voters' disks**, unless a section says otherwise. The benchmark (`testing/bench/README.md`) checks every answer, and none was wrong.

- **Lag** is `send_to_serve`, from the moment that a write is due at its client until a replica serves it. It is given as p50 / p99, in µs. `apply_to_serve` starts later, when the primary applies the write.
- **Refused** is the share of reads that replicas refused.
- **Withheld** is the share of processor time that the host kept from the machine. It was at most 0.5% in these runs. Where it was over 10%, most reads have been refused, so **give Tidecast cores that nothing else uses**.

Nothing was tuned on the seed or the mix of `trading`. A *paced* run and a run at the *top rate* are:

    tidecast lab up --dir LAB --memory 768MiB --memory-disks 6GiB OPTIONS
    trade="tidecast bench --dir LAB --seed 2039 --skew 0.95 --seconds 4 --workload trading --mix 42,28,17,13"
    $trade --writes 500000 --reads 1000000
    $trade --writes 5000000 --reads 100000 --writers 2

| Lab | `OPTIONS` |
|---|---|
| 8 replicas | `--replicas 8`, which gives each stage one thread |
| 16 replicas | `--replicas 16 --spare-cores 8 --client-cores 3`, where each plain replica shares its core with the switch |
| Five nodes | `--replicas 4 --client-cores 3 --log-cores 2 --voter-workers 3 --sequencer-cores 3 --applier-cores 1` |
| 64 replicas | `--replicas 64 --memory 640MiB`, on the real disk |

For the real disk, which all five voters share, `--set storage.retain_log=1GiB` replaces `--memory-disks`.

The two releases ran in turn, three times each, and a cell lists those runs in order.

## Lag against rate, beside the floor and Valkey

This section alone is of release 0.7.0. At 1.5 million writes a second, [the two releases lag alike](#small-writes).

    benchmarks/run --replicas 16 --rates 100000 250000 500000 1500000 3000000 --fixed-rates 100000 --seconds 2 --rounds 1

Each figure is one run of 2 s on a calm host, with small patches (`fields`), the default seed, no reads, and logs on the real disk. The floor is a bare frame's way through the lab's switch.

| Writes/s | Tidecast's lag | Its `apply_to_serve` | The floor | Valkey 9.1.0, unsynced | Valkey, synced |
|---|---|---|---|---|---|
| 100,000 | 60 / 145 | 14 / 56 | 10 / 29 | 516 / 1,016 | 2,130 / 3,375 |
| 250,000 | 69 / 156 | 12 / 26 | 10 / 27 | 1,606 / 2,753 | Held 148,000 |
| 500,000 | 74 / 176 | 14 / 61 | 11 / 25 | Held 274,000 | |
| 1.5 million | 84 / 205 | 16 / 76 | 12 / 29 | | |
| 3 million | 369 / 623 | 20 / 94 | 14 / 36 | | |

## Small writes

The lab of 16 replicas was given `--workload fields --writes 1500000 --reads 0`, and held that rate in every run.

| Release | Lag | `apply_to_serve` |
|---|---|---|
| 0.7.0 | 111 / 254; 97 / 254; 77 / 207 | 18 / 75; 17 / 93; 15 / 73 |
| 0.8.0 | 97 / 244; 80 / 199; 139 / 287 | 16 / 73; 15 / 58; 16 / 58 |

## Realistic writes

A `trading` write makes about three changes. These are the paced runs, at 500,000 writes a second.

| Lab | Release | Lag | Refused, % |
|---|---|---|---|
| 8 replicas | 0.7.0 | 124 / 381; 106 / 238; 116 / 250 | 0.23; 0.008; 0.002 |
| | 0.8.0 | 137 / 303; 128 / 311; 129 / 315 | 0; 0.024; 0.10, with a needless election |
| 8 replicas, on the real disk | 0.7.0 | 114 / 307; 109 / 242; 89 / 205 | 0.005; 0; 0.025 |
| | 0.8.0 | 131 / 307; 133 / 299; 135 / 299 | 0; 0; 0.019 |
| Five nodes | 0.7.0 | 135 / 291; 118 / 287; 111 / 242 | 0; 0; 0 |
| | 0.8.0 | 139 / 319; 119 / 283; 130 / 283 | 0; 0; 0.010 |

On the real disk, 0.8.0 acknowledged those writes after 1.6 to 1.8 ms as a median, and 3.4 to 3.8 ms at p99.

At the top rate, more is offered than is held, so writes wait for seconds at their clients. Rates are in millions of writes a second.

| Load | Refused by 0.7.0, % | By 0.8.0 | Rate of 0.7.0 | Of 0.8.0 |
|---|---|---|---|---|
| 8 replicas | 0.04; 0.06; 0.02 | 0.02; 0.16; 0.07 | 1.26; 1.27; 1.31 | 1.07; 1.19; 1.14 |
| 8 replicas, on the real disk | 0.07; 0.32; 0.01 | 0.01; 0.001; 0.07 | 1.23; 0.41; 0.46 | 0.54; 0.55; 0.72 |
| 16 replicas, `--writes 1500000 --reads 1000000` | 0.20; 0.57; 0.01 | 0.06; 0.01; 0.03 | 0.86; 0.77; 0.93 | 0.83; 0.90; 0.84 |
| Five nodes | 0.09; 0.22; 0.22 | 0; 0.14; 0.06 | 1.99; 1.82; 2.43 | 2.01; 1.98; 2.08 |
| 64 replicas, `--writes 1500000` with the default reads and writers | 0.05; 0.70; 0.18 | 0.009; 0.78; 0 | 0.17; 0.16; 0.21 | 0.20; 0.16; 0.19 |

So 0.8.0 costs a tenth of the top rate with 8 replicas, and 10 to 25 µs of median lag. The other rates differ by less than their runs do.
The lab of 16 replicas is slower than that of 8 [mostly for want of cores](sixteen-replicas.md). These rates need [jumbo frames](../docs/guide/links.md#frame-size-and-write-rate).

## The whole load on 64 replicas

    tidecast lab up --dir LAB --replicas 64 --memory 512MiB --share-session --set storage.retain_log=1GiB
    tidecast bench --dir LAB --seed 2039 --skew 0.95 --seconds 4 --writes 1500000 --reads 20000000 --ranges

This offers 1.5 million `fields` writes and 20 million reads by range a second, with logs on the real disk. **The load was held in no run**, so writes queued at their clients for seconds.

| Release | Refused, % | Million writes/s | Million reads/s | `apply_to_serve`, µs |
|---|---|---|---|---|
| 0.7.0 | 0.002; 0; 0 | 0.91; 0.82; 0.93 | 15.3; 18.5; 18.3 | 186 / 369; 170 / 373; 174 / 377 |
| 0.8.0 | 0.001; 0.007; 0 | 0.80; 0.64; 0.81 | 19.4; 15.6; 17.8 | 174 / 373; 197 / 3,965; 180 / 397 |

**With three replicas to a core, a p99 of 50 µs and 1.5 million `trading` writes a second are out of reach.** This is [the budget of cores](whole-load.md#the-budget-of-cores) for the lighter `fields` load:

| For the replicas, their readers and their ports of the switch | Cores |
|---|---|
| What the lab can free, of 32 | 23 |
| What bare loops need, with no protocol | 16 to 22 |
| What Tidecast needs, scaled from a profile at a lower rate | About 30 |

A skeleton with the same sockets and no log missed 50 µs at p99 even on 29 cores.

## Local reads

`build/table_benchmark` times checks of one to four 400-byte records in a still table, on one core. These are ns a check.

| A check | 0.7.0 | 0.8.0 | Target |
|---|---|---|---|
| By range, 16 in a call | 127; 126; 120 | 141; 143; 126 | 130: met in one run |
| Of whole records, 16 in a call | 215; 215; 204 | 245; 238; 202 | 210: met in one run |
| By range, alone | 353; 357; 330 | 338; 406; 316 | |
| Of whole records, alone | 403; 397; 394 | 419; 459; 380 | |

## Fail-over at peak

    benchmarks/recovery.py kill --tries 25 --bench '--seed 2039 --mix 42,28,17,13'

This kills the primary of 16 replicas of 100,000 keys, which were offered 1.5 million `trading` writes a second.
Times are in ms from the fault. A cell gives the range of the runs' medians, and then the worst try.

| Release | Tries | Million writes/s | All nodes serve after | A library's writes resume after | The most that one node refused |
|---|---|---|---|---|---|
| 0.7.0 | 75 | 0.81 to 0.86 | 5.6 to 5.8; 101.2 | 6.6 to 7.1; 12.2 | 4.5 to 4.9; 14.1 |
| 0.8.0 | 50 | 0.67 to 0.68 | 6.1 to 6.2; 20.6 | 7.4 to 7.9; 25.4 | 4.5; 18.8 |

The last column also counts the next 100 ms, in which a node may refuse again. **The target of 20 ms at worst is missed.**
A third run of 0.8.0 was stopped by a limit of 60 s, where the others took 47 to 55 s. It printed nothing, so its tries are unknown.
