# The figures of release 0.3.0

These two pages were the manual's at release 0.3.0, and are kept for comparison. Some settings that they name are gone.

## Performance

What one machine shows. separate-machines.md has the full size, and benchmark.md
defines each field. **Nothing here was measured on a hardware switch or a real NIC.**

### Method

A 32-core AMD EPYC virtual machine with AVX-512, 128 GB and one virtual disk, shared with other tenants of its host. Every
node, the software switch and the load run on it. Defaults are on: encryption, synced logs, the 1 ms bound, AF_PACKET. Every answer
is checked, and none was wrong.

Unless a row says otherwise, the load is `fields` (patches of 8 to 32 bytes) on 1 million Zipf-skewed keys of 400 bytes, with up to 1 million local
reads a second, for 3 s. `apply_to_serve` runs from the primary applying a write until a replica serves it. `sequence_to_serve` starts as the primary numbers it,
and `send_to_serve` as the client is due to send it. Times are in µs, and cells hold p50 / p99. A range is the best and worst run.

**The host's speed varies by the minute**, and that shows most where replicas share cores. The figures are from a busy hour, in which a local read
with no prefetch took 750 to 950 ns. In a quiet one it took 650.

    scripts/build && benchmarks/targets GROUP

### 64 replicas, three to a core

Groups `headline` (three or four times) and `steady`. Such a lab spaces its frames by how busy the slowest core is, and
paces writes to 1.75 million a second.

| Writes/s | Runs | `apply_to_serve` | `sequence_to_serve` | `send_to_serve` p50 | Refused |
|---|---|---|---|---|---|
| The floor: bare frames, one way | 3 | 15–17 / 35–48 | | | |
| 10,000 | 3 | 18–28 / 30–71 | 45–53 / 78–117 | 54–62 | 0–0.5% |
| 500,000 | 9 | 20–41 / 60–139 | 69–83 / 135–336 | 86–101 | 0–0.2% |
| 1 million | 3 | 28–52 / 74–170 | 69–102 / 133–811 | 89–122 | 0–0.7% |
| **1.5 million** | 12 | **34–92 / 83–170** | 73–176 / 147–385 | 92–205 | **0–0.13%** |
| The same for ten minutes, with `--once` on four connections | 1 | 70 / 158 | 135 / 348 | 221 | 0.08% |
| 3 million on four connections, with `write_gap` at 280 ns | 9 | 72–89 / 178–614 | 188–223 / 311–729 | 256–336 | 0–0.8% |
| 1.5 million for 10 s, with 20 million reads/s offered | 9 | 154–319 / 778 µs–8.9 s | 240–512 / 877 µs–8.9 s | 256–614 | **1–34%** |
| The same for 3 s, with `--once` | 3 | Collapses | | | 27–81% |

The targets were 35 µs from apply, 50 µs from numbering, and under 1% refused. **On a busy host the lag is missed, and so are the writes and reads together**:
13 to 20 million reads a second were served, and two runs held only 1.4 million writes. On a quiet host, runs of 2 to 4 s had a median of 22 to 24 µs
from apply and 50 to 54 from numbering, and served 20 million reads a second beside the writes with none refused, at about 90 µs.

The ten-minute run had no election, and no node refused for longer than 159 ms. It logged 900 million writes, and a voter's folder never passed 3.3 GB.

### 16 replicas, a core each

Group `sixteen`.

| Writes/s | `apply_to_serve` | `sequence_to_serve` | `send_to_serve` | `ack_us` | Refused |
|---|---|---|---|---|---|
| The floor | 10 / 19 | | | | |
| 10,000 | 8 / 13 | 28 / 40 | 39 / 61 | 483 / 1,376 | 0.002% |
| **1.5 million**, three runs | **8–9 / 19–25** | **35–36 / 76–92** | 55–59 / 152–373 | 590–893 / 2,294–2,851 | 0–0.015% |
| The same, from silence in one step | 8 / 33 | 34 / 79 | 53 / 115 | 844 / 2,687 | 0 |
| The same, half on one key | 8 / 38 | 34 / 79 | 50 / 118 | 573 / 1,704 | 0 |
| 3 million, on four connections | 9 / 24 | 38 / 87 | 78 / 170 | 958 / 2,523 | 0.001% |
| `fills` (three `ADD`s with `ONCE`), 1.5 million, on four connections | 8 / 33 | 42 / 106 | 122 / 248 | 1,114 / 2,490 | 0.02% |
| `records` (whole values), 500,000 | 10 / 81 | 38 / 270 | 51 / 2,654 | 1,671 / 12,583 | 0.002% |

Offered 1.5 million, `records` holds 0.79 million.

### 30 million keys

Group `large`: seven nodes, at 1.5 million writes/s, three runs each. The disk had no room for checkpoints. A run writes about 1.4 million of the keys.

| Keys | `apply_to_serve` | `sequence_to_serve` | `ack_us` | Refused |
|---|---|---|---|---|
| 1 million | 7 / 24–49 | 30–31 / 75–89 | 508–647 / 1,786–2,458 | 0 |
| 30 million, in a 13.75 GB table | 7 / 36–47 | 34–36 / 168–215 | 647–3,080 / 15,991–49,807 | 0 |

`benchmarks/bulk 30000000` gave these, once, for release 0.2.0 on another such machine. The logs were on its disk, and the files on a tmpfs.

| `import` | `backup` | `restore` | A voter's restart from its log |
|---|---|---|---|
| 57.6 s | 11 s | 14 s | 6.1 s |

A checkpoint of that size loaded in 6 to 8 s there, and 0.3.0 takes up to half as long again for each entry. **A restart can take 40 s**, against a target of 20: at 1.5 million writes/s, several
hundred million patches lie behind the checkpoint (`disk_benchmark FOLDER 30000000 16 0 65s`).

### Reads

Group `reads`: 16 replicas on fewer cores, 13 reader cores, and 1.5 million writes/s. A read is one to four keys.

| Set-up | Reads/s served | Refused | `apply_to_serve` | One read with no prefetch, p50 |
|---|---|---|---|---|
| 20 million offered | 19.95 million | 0.24% | 19 / 78 | 551 ns |
| 40 million offered | 34.8 million | 0 | 18 / 60 | 511 ns |
| 20 million offered, on 1,000 keys | 20.0 million | 0.04% | 14 / 66 | 231 ns |
| RESP, one replica with three client threads | 1.6 million (4.0 million keys) | 0 | 19 / 59 | |
| Group `headline`: 64 replicas, readers on their cores, 10,000 writes/s | 19.0–19.8 million | 0–0.5% | 55–56 / 143–180 | 630 ns |

### Failures

Groups `bursts`, `lost-repairs`, `lossy`, `pause`, `dry-ring`, `rejoin`, `donors` and `fail-over`, at 1.5 million writes/s with no reader.
Cells hold the median, then the worst.

| Event | Target | Replicas | Tries | Repair requests | Frames resent | All serve again, ms | Longest pause in acknowledgements, ms |
|---|---|---|---|---|---|---|---|
| 200 frames lost at every node | 8 requests, 220 frames, 5 ms | 16 | 20 | 4, 4 | 71, 72 | 1.7, 3.4 | 11, 11 |
| | | 64 | 20 | 4, 4 | 74, 92 | 0.3, 0.4 | 10, 13 |
| The same at the plain replicas | 16 requests, 220 frames, no pause | 16 | 20 | 3, 3 | 22, 25 | 0.7, 1.2 | 1.2, 4.3 |
| | | 64 | 20 | 5, 5 | 71, 80 | 8.1, 9.0 | 1.7, 4.9 |
| The same, while each also loses 1% of frames and repairs | | 64 | 10 | | | 10, 15 | 1.8, 2.2 |
| One replica paused for 300 ms (4 MiB buffer) | 300 ms | 16 | 20 | 1, 2 | 7, 10 | 64, 77 | 2.0, 4.9 |
| | | 64 | 20 | 1, 3 | 9, 14 | 66, 106 | 2.0, 5.8 |
| A ring of 64 frames runs dry for 10 ms: AF_PACKET | | 64 | 20 | 1, 1 | 95, 118 | 9.3, 11 | 1.1, 1.8 |
| The same: AF_XDP | | 64 | 20 | 1, 1 | 227, 366 | 9.6, 15 | 0.9, 4.8 |
| An empty replica joins | | 16 | 3 | 1, 2 | 14, 16 | 348, 355 | 1.4, 2.0 |
| | | 64 | 3 | 1, 1 | 35, 38 | 401, 511 | 3.7, 4.1 |
| The same, and its donor is killed | | 64 | 3 | 2, 3 | 60, 136 | 437, 548 | 7.8, 11 |
| The same, and its donor stalls | | 64 | 3 | 3, 4 | 39, 88 | 1,665, 1,696 | 6.2, 10 |
| 60 empty replicas start at once | | 64 | 1 | 64 | 3,701 | 87,840 | 18 |
| `kill -9` of the primary (100,000 keys) | 50 ms | 64 | 20 | 1, 2 | 13, 15 | 31, 46 | 31, 47 |
| Handover | 5 ms | 64 | 20 | 0 | 0 | 2.9, 5.1 | 2.2, 3.5 |

- **After a burst at all 64, replicas serve because the backlog is committed slowly.** Writers wait for the burst, and for about 0.1 s longer
  than usual. In the 200 ms after it, no node refused for more than 1.1 ms in all. A pause of 1 to 5 ms in acknowledgements is one sync of this disk, as in a calm.
- At 20 writes/s, a last frame lost at every node is served within 1.5 ms of being sent. Lost at the plain replicas, which also lose 30% of
  all other frames, it takes up to 12 ms.
- The paused replica catches up from a standby's log, and the write rate stays within 0.1%. The others' `apply_to_serve` was 7 / 38 meanwhile and 7 / 39 otherwise
  at 16 replicas. At 64 it was 37 / 106 against 47 / 118. The target is a move of under 10%.
- With one replica losing 30% of its frames for a minute, the others' `apply_to_serve` was 8 / 22 against 8 / 23 at 16 replicas. At 64 it was 44 / 135 against 48 / 141, with the minute in four turns between
  calms of 10 s. One unbroken minute gave **48 / 164 against 35 / 133** in the 3 s before it, which the host's drift may explain.
  It served within about 2 ms of the loss ending.
- Snapshots should move 1 GB/s. At 16 replicas, tables of 0.4 and 2.2 GB moved at 1.9 to 2.1 GB/s, near the default throttle. At 64 it was 1.2 to 1.7.
  A join's time includes 0.1 to 0.6 s to start the process.
- The 60 empty replicas took one snapshot each, and no donor gave more than 12. Writes kept their rate.
- **An older EPYC without AVX-512 misses three of these targets at 64 replicas.** Its slowest cores can barely hold the writes. All serve
  5 to 43 ms after a burst and up to 330 ms after a pause, and snapshots move 0.5 to 0.85 GB/s (0.85 to 1.1 at 16).
- During a `backup` or an `export` to another disk (group `saving`, release 0.2.0), `apply_to_serve` is 9–11 / 43–65, against 9–11 / 35–65.
  Saving onto the voters' own disk raised `ack_us` p50 to 4,500.
- A primary that stalls for longer than `timers.election` (25 ms) is replaced.

### Beside the floor and Valkey

    benchmarks/run --quick --replicas 4 16 64 --rates 10000 100000 500000 1000000 1500000

Release 0.2.0, on a slower host. One 2 s run each, on 100,000 keys, with no reads. Valkey 9.1 gets the same load; "synced" is with `appendfsync always` and
`WAIT 2`. The cells are `send_to_serve`.

| Replicas, writes/s | Tidecast | Valkey | Valkey, synced |
|---|---|---|---|
| 16, 100,000 | 49 / 110 | 639 / 1,229 | 1,917 / 3,211 |
| 16, 1.5 million | 84 / 328 | Holds 308,000 | Holds 188,000 |
| 64, 10,000 | 78 / 231 | 1,737 / 3,342 | 3,408 / 6,029 |
| 64, 100,000 | 106 / 467 | Holds 87,000 | Holds 45,000 |
| 64, 1.5 million | 158 / 451 | | |


### Whose limit it is

| Limit | Whose |
|---|---|
| 64 replicas at 1.5 million writes/s | Mostly the lab's. A core applies three replicas' writes at 50 to 80 ns each, and copies their frames too, so frames must be 25 to 100 µs apart. Some of the host's cores are up to half as fast as others. With a core each, the same load has the floor's lag. |
| Writes and reads together at 64 replicas | The lab's. They share the same 20 cores, and fit only while the host is quiet. |
| `sequence_to_serve` near 35 µs | Ours. A write waits for its frame, and then for two standbys. Applying on receipt would save about 20 µs, but could show a write that is later lost. |
| `ack_us` over 500 µs | The lab's. Five bare writers on this one disk wait about 500 µs. With the logs on tmpfs, `ack_us` p50 is about 110. |
| `records` | Both. Five logs fill the disk at 0.6 to 0.8 million a second, and the primary's thread is nearly full by then. |
| `fills` at 1.5 million, and `fields` over 4 million | Ours. One thread decides and applies every write. |
| Writes seconds late while five large checkpoints run | The lab's. With new log segments, five voters write 1.2 GB/s to one disk, which it sustains for about 20 s. |
| 60 empty replicas in 88 s | The lab's. Each snapshot needs a quarter of a core for the writes alone, and all share two cores with the benchmark. With still less, none ends until the writes ease. |
| A restart of 40 s | Ours. One thread replays the log. |

The profiles and the designs tried are in the journal: applying,
applying at commit, acknowledgements,
bursts, frame spacing, snapshots and restarts.

## Separate machines

How to join machines that share no Ethernet segment, and what faults and the
full size gave on them. The network was slow, so the staleness bound was 50 or 100 ms.
**Nothing here shows the 1 ms bound, the 50 µs lag or 1.5 million writes a second.**

### Join the machines

Machines on one Ethernet segment need nothing more than operations.md. Where the network passes
no broadcasts, run a lab on each machine, and join the labs with trunks.

A machine forwards for those behind it, so the shape sets what a test can show:

| Shape | A machine sends | Suits |
|---|---|---|
| A star, around a machine that the faults spare | The hub: one copy for each other machine | Faults. Losing a leaf cuts off nobody else. |
| A mesh: one VXLAN trunk on each machine, with `bridge fdb append 00:00:00:00:00:00 dev TRUNK dst PEER` for each other | Its own broadcasts, once for each other machine | Partitions. Any group stays joined. |
| A binary tree, with the primary as a leaf | The primary one copy, the others up to two | Many replicas. Writes get at most half of a link. |

For a mesh, on the machine 192.0.2.1 that holds node 0, with passwords and TLS for its clients:

    ip link add trunk1 up mtu 9000 type vxlan id 1 local 192.0.2.1 dstport 4789 dev eth0
    bridge fdb append 00:00:00:00:00:00 dev trunk1 dst 192.0.2.2    # and each other machine
    tidecast lab up --dir D --nodes 0 --trunk trunk1 --catchup-host 192.0.2.1 --client-host 192.0.2.1 --port 7400 \
        --key-file cluster.key --idle sleep --set timers.scale=20 --set timers.staleness=50ms --no-wait \
        --set clients.passwords_file=passwords --set clients.tls_certificate=node.pem --set clients.tls_key=node.key

The primary names the highest-numbered free node as a snapshot's donor, so in a tree give those numbers to fast leaves.
To fail a node inside a tree, use `tidecast lab kill`, which leaves its switch running. After a machine has restarted,
make its trunks again and repeat its `lab up`. On a machine that replaces a voter's, add `--join`.

Raise the timers on every node. Keep `staleness` above four of the longest round trips, and
`repair_retry` above one. `scale` also multiplies `probe`, `sync_overdue` and `transfer_idle`, so set those by name.

### Run the full size

Each machine needs `--memory 13GB`, which makes a table file of 13.75 GB. The load writes about 14 GB to each voter's
log. On a disk without room for checkpoints too, set `storage.checkpoint_after` above all
that the test will write.

Use the benchmark's commands, and mind these on a slow network:

| Option | Why |
|---|---|
| `--load-rate` | A key is about 430 bytes on the wire. Leave room on the slowest link: a replica that falls behind needs it to catch up. |
| `--connections 8` | A connection has at most 8,192 writes in flight. One is too few for a long round trip, and with `fields` too few to finish a 200-frame burst that strikes the voters. |
| `--set clients.threads=2` on the voters | With one thread, the primary may stop taking writes before it has sent 200 frames. The burst then lasts until `lab heal`. |
| `lab fault --drop-burst 200` on every machine | Each lab drops frames for its own node. Give it before the writes start, with `bench --sudden`, and all lose the same frames. Under load, the primary may stop taking writes before every lab has dropped 200, so follow it with `lab heal`. |
| `--once`, with a `--server` for each voter | The writer then outlives a killed primary. Other machines' ports need a login and TLS. Every node named must be up again when the run ends. |

Between runs, reset the written keys with `--seconds 0 --load written`. At the end, compare `STATEHASH` on all nodes.

### The hardware

AMD EPYC virtual machines with 4 cores and 16 GiB each, joined by tunnels that use those cores. A round trip took 2 ms or
more. One TCP stream carried 40 to 280 MB/s, by pair of machines, and their processors' speeds differed twofold or more. Links
were `packet`, with an MTU of 9,000 and `--idle sleep`. Each figure is from one run.

### Faults on eight machines

Five voters and three replicas in a mesh. A ninth machine ran
`torture record --writes 10000` over TLS, then `torture check`. Timers: `scale` 20,
**`staleness` 50 ms**, `probe` 500 ms, `sync_overdue` 2 s, `transfer_idle` 3 s. The tables held 128 MiB, with a 4 MiB buffer,
`checkpoint_after` 16 MiB, `retain_log` 32 MiB, and 40 MB of other keys to lengthen each checkpoint.

A power loss killed a machine's programs without closing their connections, and dropped its unsynced writes. Direct writes
stayed on the disk, so some runs removed `O_DIRECT` to leave only the syncs. **Every promise held in every run.**

| Commit | Run | Faults | Acknowledged writes |
|---|---|---|---|
| `12797dd` (0.2.0) | 150 s | Power lost at the primary, at two voters, and four times everywhere, three of them during checkpoints | 1,188,397 |
| | 150 s | The same, without `O_DIRECT` | 1,184,229 |
| | 200 s | 41 power losses at random, 17 of them everywhere, without `O_DIRECT` | 1,350,335 |
| | 200 s | Five partitions, two of them one-way. Wall clocks stepped both ways by an hour or two on the primary, and back on a replica that was cut off. The primary's disk held to 20 operations a second, then full. 2% of packets lost, 2% doubled and 5% reordered. | 1,444,527 |
| | 130 s | The primary's machine destroyed and replaced by an empty one. Power lost everywhere, with two voters' folders wiped. The primary's disk held to 10 operations and 1 MiB a second. | 891,739 |
| `85405c4` (0.3.0) | 145 s | Power lost at the primary, at two voters, and twice everywhere during checkpoints. Two partitions, one of them one-way. The primary's clock stepped three times, and its disk held to 20 operations a second, then full. | 1,116,521 |
| | 100 s | 22 power losses at random, 12 of them everywhere | 592,559 |
| | 80 s | 17 power losses at random, five of them everywhere, without `O_DIRECT` | 574,630 |
| | 100 s | The primary's machine destroyed and replaced by an empty one, then power lost everywhere | 819,536 |

A slow disk leaves the primary in place while its syncs take under `sync_overdue`. A full one ends it, and another voter takes over.

`bench --once` over TLS held 50,000 writes a second there across a killed and restarted primary, with no wrong answer. The slowest acknowledgement took 0.71 s.

Controls show that these runs can find a missing sync. Each lost power everywhere, on `12797dd`:

| The log's sync is skipped | `O_DIRECT` | Checkpoints | Result |
|---|---|---|---|
| Only just before the cut | Removed | None | Caught: answered writes were lost. |
| Always | Removed | Yes | Caught: no voter could start. |
| Always | Kept | None | Caught: acknowledged writes were lost. |
| Always | Kept | Yes | **Not caught.** Nothing was lost, probably because the direct writes fell on blocks that a checkpoint's sync had committed. |

### The full size on 65 machines

Commit `bbb7486`, in a binary tree seven trunks deep, with the faster machines forwarding. Timers: `scale` 40,
**`staleness` 100 ms**, `probe` 500 ms, `repair_slot` 100 µs, `sync_overdue` 4 s, `transfer_idle` 10 s. Each node held 30 million keys
in `memory = "13GB"`, on huge pages. Voters took no checkpoints. Loading at 60,000 keys a second took 501 s.

The load was `fields` on eight connections, and 400,000 local reads a second on each of the 64 other machines. It wrote and read
about 1.4 million of the keys. The readers checked every byte, but not staleness, and **found no wrong answer**. After everything
below, **all 65 nodes had the same hash**, at write 330,928,056.

| Writes offered a second | Acknowledged | Reads served a second | Refused | Over |
|---|---|---|---|---|
| 500,000 | 500,000 | 25.6 million | 0.005% | The first 12 s |
| 500,000 | 500,000 | 25.1 million | 1.9% | 22 s, later in that run |
| 750,000 | 745,000 | 24.8 million | 3.1% | 20 s |
| 1,000,000 | 820,000: the primary paced them | 23.6 million | 7.9% | 20 s |

The links lost frames by themselves, so about 2% of reads were often refused with no fault staged.

#### Faults

At 500,000 writes a second, with the reads running.

| Fault | Result |
|---|---|
| The same 200 frames lost everywhere | 4 requests and 200 repairs. The slowest acknowledgement took 98 ms. |
| A burst begun under load, and healed after 0.6 s | The slowest acknowledgement took 0.63 s. 62 of 65 nodes served 1.4 s after the heal, and all a second later. |
| The writer stopped for 4 s | The primary paced the backlog, which cleared in 7 s while writes went on. 21% of reads were refused meanwhile. No replica needed a snapshot. |
| A replica paused for 300 ms | It refused for 0.25 s. |
| A replica paused for 3 s | It caught up from a log, 1.2 s after waking. Writes kept their rate. |
| An empty replica rebuilt, on a leaf | 56 s. Writes kept their rate, and the slowest acknowledgement took 0.22 s. 2.3% of reads were refused meanwhile, and 2.0% afterwards. |
| That replica rebuilt together with an empty voter that forwards for 14 replicas | 71 s and 62 s. **Acknowledgements were up to 3.1 s late meanwhile**, and 6% of reads were refused. |
| The primary killed, at 300,000 `--once` writes a second (`election` 1 s) | The next epoch opened in 1.05 s, and the slowest acknowledgement took 1.12 s. No request was found missing or doubled, and the final state matched the replay. |

In a tree, a transfer takes room from the frames that either of its machines forwards, and delays the replicas below. If seven
of those are overrun, writes are paced. Raise `retransmit_buffer` to cover the outages that you expect, and set
`catchup.bytes_per_second` on every donor to the room that the forwarding machines have.

#### A voter's restart

From its start until it serves, with its machine's page cache dropped.

| From | Meanwhile | Took |
|---|---|---|
| A log of 88 million writes | Idle | 15 s |
| A 14 GB checkpoint and a log of 85 million writes | Idle | 12 s |
| A log of 78 million writes | 300,000 writes a second, from a benchmark on the same four cores | **36 s**, against a target of 20 |

#### The primary's cost

At 500,000 writes a second with no reads, over 10 s. CPU is the node's process, in cores, without the lab's switch and the tunnels.

| Replicas | Bytes sent | Repair frames | CPU | Of that, the node thread | Private memory | Acknowledgement, p50 |
|---|---|---|---|---|---|---|
| 4 | 20.7 MB/s | 83 | 1.43 | 0.42 | 109 MB | 4.7 ms |
| 16 | 20.6 MB/s | 0 | 1.27 | 0.37 | 109 MB | 4.7 ms |
| 64 | 21.9 MB/s | 1,268 | 1.40 | 0.41 | 109 MB | 4.8 ms |

With 16 replicas, the CPU's window began 1.3 s before the writes, so it reads about an eighth low. The rows come from one process,
as replicas were stopped, so memory would not show a fall. A replica took 0.15 cores, and was 13.9 GB resident, of which 10 MB was private.

### Not shown

| On separate machines | Shown instead |
|---|---|
| The 1 ms bound, the 50 µs lag, and 1.5 million writes a second | On one machine: see performance.md |
| A disk whose own cache loses writes, or that tears a block | No real disk. `src/io/disk/crash_test.cpp` simulates power cuts. |
| Power loss and a voter's own checkpoints, at full size | The fault runs, on small tables. The checkpoint above came from a peer. |
| Dozens of replicas rebuilt at once | Smaller tables on one machine. The primary's limit on snapshots at once is newer than the full-size run. |

