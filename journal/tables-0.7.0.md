# The manual's tables for 0.7.0

These stood in the manual until those of 0.8.0 replaced them. [The figures of 0.7.0](figures-0.7.0.md#the-release) has the commits and the other runs.

## Method

Every node, the software switch and the load ran on one 32-core AMD EPYC virtual machine (family 25) that shares its host. The defaults were on: encryption, synced logs
and the 1 ms bound. There were 1 million keys, and **memory stood in for the voters' disks**, unless a section says otherwise. The benchmark (`testing/bench/README.md`) checks every answer, and none was wrong.

- **Lag** is `send_to_serve`, from the moment that a write is due at its client until a replica serves it. It is given as p50 / p99, in µs. `apply_to_serve` starts later, when the primary applies the write.
- **Refused** is the share of reads that replicas refused.
- **Withheld** is the share of processor time that the host kept from the machine. A † marks a run in which that was over 2%. Such runs refused up to 62% of reads, so **give Tidecast cores that nothing else uses**.

Nothing was tuned on the seed or the mix of `trading`. A *paced* run and a run at the *top rate* are:

    tidecast lab up --dir LAB --memory 768MiB --memory-disks 6GiB OPTIONS
    trade="tidecast bench --dir LAB --seed 173 --seconds 4 --workload trading --mix 50,25,15,10"
    $trade --writes 500000 --reads 1000000
    $trade --writes 5000000 --reads 100000 --writers 2

| Lab | `OPTIONS` |
|---|---|
| 8 replicas | `--replicas 8`, which gives each stage one thread |
| 16 replicas | `--replicas 16 --spare-cores 8 --client-cores 3`, where each plain replica shares its core with the switch |
| 16 with a core each | `--replicas 16 --spare-cores 5 --client-cores 2 --replica-workers 3 --voter-workers 3`, on the real disk |
| Five nodes | `--replicas 4 --client-cores 3 --log-cores 2 --voter-workers 3 --sequencer-cores 3 --applier-cores 1` |
| Five nodes of 0.6.0 | `--replicas 4 --client-cores 4 --log-cores 2 --voter-workers 4` |

For the real disk, which all five voters share, `--set storage.retain_log=1GiB` replaces `--memory-disks`.

## Realistic writes, beside 0.6.0

A `trading` write makes about three changes. The two releases ran in turn, three times each, and a cell lists those runs in order. These are the paced runs, at 500,000 writes a second.

| Lab | Release | Lag | Refused, % |
|---|---|---|---|
| 8 replicas | 0.6.0 | 199 / 2,261; 126 / 557; 116 / 942 | 0.036; 0.006; 0 |
| | 0.7.0 | 111 / 270; 106 / 233; 109 / 221 | 0.020; 0; 0 |
| Five nodes | 0.6.0 | 164 / 1,688; 1,147 / 2,687; 647 / 1,802 | 0; 0.005; 0.037 |
| | 0.7.0 | 135 / 389; 129 / 299; 106 / 256 | 0.042; 0; 0 |

At the top rate, more is offered than is held, so writes wait for seconds at their clients. Rates are in millions of writes a second, and the gain is the ratio of the medians.
Each target also asks for under 0.1% refused.

| Load | Refused by 0.6.0, % | By 0.7.0 | Rate of 0.6.0 | Of 0.7.0 | Gain | Target |
|---|---|---|---|---|---|---|
| 8 replicas | 0.14; 0.01; 0 | 0.095; 0.38; 0.28 | 0.81; 0.75; 1.13 | 1.20; 1.18; 1.44 | 1.5 | A gain of 1.6: missed |
| 16 replicas, `--writes 1500000 --reads 1000000` | 0.05; 0.02; 0.08 | 0.15; 0.14; 0.13 | 0.79; 0.72; 0.92 | 0.87; 0.91; 1.00 | 1.2 | 1.5 million: missed |
| 16 with a core each | 0.03; 0.02; 0.04 | 0.64; 0.01; 0.004 | 0.67; 0.79; 0.66 | 1.04; 1.04; 1.25 | 1.6 | 1.5 million: missed |
| Five nodes | 0.05; 0.04; 0 | 0.03; 0.08; 0.05 | 0.96; 0.71; 1.25 | 1.91; 1.62; 2.43 | 2.0 | 3 million: missed |
| Five nodes, `--hot-share 0.7` | 0.09; 0; 0 | 0.12; 0.03; 0.05 | 0.90; 0.95; 1.02 | 1.77; 1.72; 2.29 | 1.9 | A gain of 2: missed |
| Five nodes, fills of ten adds | 0.02; 0.06; 0 | 0.099; 0.13; 0 | 0.33; 0.36; 0.52 | 0.98; 0.88; 1.32 | 2.7 | A gain of 2: met in two runs |
| Five nodes, creating or removing ten keys | 0.24; 0.22; 0.08 | 0.08; 0.16; 0.34 | 0.14; 0.15; 0.16 | 0.21; 0.23; 0.26 | 1.5 | A gain of 2: missed |
| `--replicas 64 --memory 640MiB`, on the real disk | 2.4; 0.81; 1.7 | 0.45; 0.05; 0.11 | 0.20; 0.23; 0.18 | 0.18; 0.20; 0.20 | 1.0 | A gain of 2: missed |

The rows of ten keys use `--width 10`, with `--mix 1,0,0,0 --writes 3000000` and `--mix 0,0,0,1 --writes 1000000`.
The last row is of 3 s at `--writes 1500000`, with the default writers, and the seed and mix of the next section.

With 8 replicas, the standbys set the top rate. With five nodes, their applier threads usually do. Followers that work at their limit have no time to make up a stall, so most of these labs refuse more than those of 0.6.0, whose primary was the limit.
The lab of 16 replicas is slower than that of 8 [mostly for want of cores](sixteen-replicas.md).

## Real disks and small frames

These are three runs of the lab of 8 replicas, with `--seed 131 --mix 44,27,16,13`. Those with small frames took 3 s.

| With | Paced lag | Refused, % | Refused at the top rate, % | Top rate, million/s | What limits it |
|---|---|---|---|---|---|
| The real disk | 113 / 614; 108 / 225; 97 / 227 | 0.07; 0.01; 0.02 | 0.04; 0.06; 0.11 | 1.22; 1.22; 1.18 | The followers |
| `--mtu 1500` | 217 / 655; 227 / 504; 164 / 1,049 | 0.02; 0.004; 0.05 | 0.01; 0.01; 0.24 | 0.90; 0.98; 0.86 | The primary's thread, and once a standby |

On the real disk, paced writes were acknowledged after 1.4 to 1.9 ms as a median, and 3.0 to 3.7 ms at p99. On another host, writing the logs limited that lab to 0.82 million writes a second at best.
Higher rates need [jumbo frames](../docs/guide/links.md#frame-size-and-write-rate).

## The whole load on 64 replicas

    SEED=131 TRIES=1 SECONDS_EACH=30 benchmarks/targets whole-load

This offers 1.5 million `fields` writes and 20 million reads by range a second, with logs on the real disk. **The load was held in none of three runs**, so writes queued at their clients.

| Lag, in seconds | Refused, % | Million writes/s | Million reads/s | `apply_to_serve`, µs |
|---|---|---|---|---|
| 5.6 / 10.6 | 0.005 | 0.98 | 15.7 | 180 / 373 |
| 7.4 / 14.6 | 0.14 | 0.79 | 11.2 | 190 / 479 |
| 7.0 / 12.3 | 0.009 | 0.89 | 12.6 | 186 / 393 |

**With three replicas to a core, a p99 of 50 µs and 1.5 million `trading` writes a second are out of reach.** This is [the budget of cores](whole-load.md#the-budget-of-cores) for the lighter `fields` load:

| For the replicas, their readers and their ports of the switch | Cores |
|---|---|
| What the lab can free, of 32 | 23 |
| What bare loops need, with no protocol | 16 to 22 |
| What Tidecast needs, scaled from a profile at a lower rate | About 30 |

A skeleton with the same sockets and no log missed 50 µs at p99 even on 29 cores.

`SEED=131 SECONDS_EACH=5 TRIES=1 benchmarks/targets core-each` offers the same load to 16 replicas that have a core each. They held the writes, but the five readers did not reach their rate, and the p99 of 50 µs was missed.

| Lag | Refused, % | Million reads/s | `apply_to_serve` |
|---|---|---|---|
| 99 / 967 | 0.07 | 13.4 | 16 / 118 |
| 83 / 246 | 0.008 | 14.4 | 15 / 77 |
| 101 / 1,655 | 0.21, with a needless election | 14.6 | 17 / 225 |

## Local reads

`build/table_benchmark` times checks of one to four 400-byte records in a still table, on one core. These are ns a check, with the releases in turn.

| A check | 0.6.0 | 0.7.0 | Target |
|---|---|---|---|
| By range, 16 in a call | 276; 263; 261 | 125; 118; 122 | 130: met |
| Of whole records, 16 in a call | 430; 298; 296 | 211; 200; 201 | 210: met in two runs |
| By range, alone | 364; 353; 369 | 353; 299; 327 | |
| Of whole records, alone | 398; 370; 393 | 399; 371; 373 | |

## Fail-over at peak

    benchmarks/recovery.py EVENT --tries N --bench '--seed 131 --mix 44,27,16,13'

This strikes the primary of 16 replicas of 100,000 keys. They were offered 1.5 million `trading` writes a second, and carried 0.71 to 0.84 million.
Times are in ms from the fault. A cell gives the range of the labs' medians, and then the worst try.

| The primary is | Tries | All nodes serve after | A library's writes resume after | The most that one node refused |
|---|---|---|---|---|
| Killed (`kill`) | 102 | 5.6 to 5.8; 72.4 | 6.6 to 7.7; 13.1 | 4.5 to 4.8; 32.7 |
| Frozen (`freeze`) | 102 | 5.5 to 5.7; 7.3 | 6.5 to 7.2; 113.5 | 4.4 to 6.5; 39.1 |
| Cut off (`isolate`) | 102 | 6.7 to 6.9; 11.7 | 8.1 to 8.7; 16.2 | 4.6 to 4.8; 55.2 |

The last column also counts the next 100 ms, in which a node may refuse again. **The target of 20 ms at worst is missed**, since a node refused for longer in four of the 306 tries.
Loaded labs of 16 replicas also held three elections with no fault, on a calm host. Their cause is not known.

## Large tables

    tidecast lab up --dir LAB --replicas 5 --memory 13700MB --set storage.checkpoint_after=64GiB
    tidecast bench --dir LAB --seed 131 --seconds 4 --workload trading --mix 44,27,16,13 \
        --keys 30000000 --writes 5000000 --reads 100000 --writers 2

Six nodes with logs on the real disk ran at their top rate, with each size in turn and no checkpoint under way. The target is 0.8 of the smaller table's rate, and the three pairs of runs gave 0.82, 0.74 and 0.93.

| Keys | `--memory` | Refused, % | Million writes/s |
|---|---|---|---|
| 1 million | 768MiB | 0.37; 0.09; 0.20 | 1.26; 1.51; 1.60 |
| 30 million | 13700MB | 1.1 †; 0.002; 0.28 | 1.03 †; 1.12; 1.49 |

With 30 million keys, a voter had 17.2 GB resident. [The guide](../docs/guide/local-reader.md#sizing-memory) says what a node needs beyond `memory`.

With 10 million keys, `--memory 4800MB` and the default checkpoints, the lab was offered 500,000 writes a second just after loading. It carried 410,000, 410,000 and 500,000, because the logs on the one disk held writers back.
All its nodes were then killed and started again, six times in all. The voters served after 7.1 to 8.2 s, and the plain replica after 12.1 to 12.9 s. The target of 5 s is missed.
