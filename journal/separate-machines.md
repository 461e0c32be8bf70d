# Separate machines

## The problem

One machine cannot hold 65 copies of 12 GB, and killing a process does not drop what it wrote without a sync. So there
were fault runs on eight machines and full-size runs on 65: once just before 0.1.0 (commit `2c2cd13`), and again for 0.3.0 and 0.4.0.
`testing/separate-machines.md` has the method, and [figures-0.4.0.md](figures-0.4.0.md#separate-machines) the last figures.

## A power cut on one machine

ext4 has an ioctl that stops a file system without flushing its journal. I expected that it could not catch a missing
sync, since the log is written with direct I/O and so is past the page cache. It does: a segment is reserved with
`fallocate`, and its blocks read as zeros until the journal records that they were written.

A preloaded library changed the program's calls, and `testing/cluster/test_power_cut.py` ran once on each variant:

| Variant | Both cases |
|---|---|
| As built | Pass |
| No `fdatasync` on log segments | Fail. After the first cut, nodes served write 481 of 746 acknowledged, and 525 of 752. |
| No `O_DIRECT`, syncs kept | Pass, so the syncs alone are enough |

A recycled segment's blocks are already written, so a sync that was missing only there would not show.
`src/io/disk/crash_test.cpp` does not depend on that.

On separate machines the same three variants gave the same three results.

## Rehearsing the full size

Nine nodes in a binary tree, 100,000 keys, `scale` 40 and a staleness bound of 100 ms. The steps were a load, a
200-frame burst at every node, a wiped replica and a killed primary. They ended with nine equal hashes.

- The loader sent as fast as the standbys confirmed, and nothing tells it of a slower link further down the tree. I
  added `--load-rate` on that reasoning, without having seen the overrun.
- The first burst never ended, and the writer gave up after 5 s. The standbys confirmed nothing, so its one connection
  stopped at 8,192 writes, which make fewer than 200 frames, and the burst kept dropping heartbeats while it waited for
  the rest. With eight connections and 400,000 writes a second it ended, and the slowest acknowledgement took 140 ms.

## The full size

I chose a binary tree over a chain. A chain sends each frame once from each machine, but 64 hops would have needed a
staleness bound near a second. I did not measure one. Plain replicas have no disk to restore to, so the keys came by
broadcast.

- **The load ended in `FULL`, 152 keys short.** 12.99 GB is exactly 30 million times 433 bytes, and growth stops 64 KiB
  short of the capacity. The docs now say 13 GB. The runs went on with the keys that fitted.
- **A trial of 8 s misled me.** At 85,000 keys a second it drew no repair. The real load, at 80,000 (34 MB/s), drew 474,000
  repair frames and 2,041 catch-ups from logs, though no snapshot. So the write runs used 20 MB/s.
- **Snapshots were faster than I had planned for**: 53 to 69 s, against 4 minutes. One slow machine took 4 minutes.
- **The second burst ended in overload.** Three machines came late, so I ran everything again with 65. The primary sent
  no new frame for the last 3 s before the heal. My guess is that labs which began counting later still waited for frames when
  the writer's window was full. The backlog then overran the trunks, and 92,000 repair frames in 23 s helped to keep
  them full: 95% of reads were refused, and of the primary's 57 MB/s only 20 were new writes. `repair_slot` allowed 40 MB/s of repairs, twice the writes, which was too much for these links. I did not try
  a larger one. Repairs do not back off when they are themselves lost, and that was not fixed then: see
  [overrun-links.md](overrun-links.md).
- **The writer ended with each killed primary**, so those kills checked no acknowledged write.

That build served 25.1 million reads a second during 500,000 writes, and ended with 65 equal hashes. A voter restarted from
its log in 17 s with 69 million writes, and in 25 s with 106 million.

## The repeat for 0.2.0

The plan was to repeat both runs after the changes to the log, snapshots and repair. No machines could be had, so the
faults ran in namespaces, with a file system for each voter, and the full size did not run. Every promise held in six runs
of about 200,000 acknowledged writes each.

- **One control stopped working.** With the log's sync skipped and `O_DIRECT` kept, the cut lost nothing, where the
  earlier build had lost writes on separate machines. My explanation is that new segments are now zeroed ahead of the
  batches, and that a checkpoint's sync had committed those blocks. `testing/cluster/test_power_cut.py` still fails both cases
  without the sync, and still passes without `O_DIRECT`.
- **My first two runs of cuts during checkpoints proved little.** They held, but I looked for `checkpoint.tmp` after the
  cut, which had mostly dropped it. I ran both again and looked before the cut.
- **The burst that never ended has a likelier cause than late labs.** I armed it on nine labs in silence, so that none
  could be late, and it still stuck. The primary sent 144 frames, holding 36,682 writes, and took no more, though eight
  connections allow 65,536. I think that the limit was a client thread's 4,096 batches. No election followed in 10 s,
  probably because `probe` was shorter than `election` and the standbys still heard its answers. With two client threads
  and 500,000 writes a second in place of 300,000, it ended: 4 requests, 200 repairs, and 91 ms for the slowest
  acknowledgement. I did not try the two changes apart.
- **A writer with `--once` outlived its primary** on nine labs with 100,000 keys, through TCP forwarders. Its slowest
  acknowledgement took 1.3 s, and the final comparison passed. Keys repeat within 4,194,304 writes, so a run must end
  sooner than that after the kill, or later writes cover the ones at risk. `primary_frames_per_s` came out negative: it
  subtracts two readings of a counter that had restarted.
- `torture record` ignored `TIDECAST_TLS_CA` and the other variables for a login. It reads them now.

## The faults again, for 0.3.0

Nine machines could be had this time. No run broke a promise, so the lessons are about the tests.

- **My first two controls showed less than they should.** With the log's sync skipped and `O_DIRECT` kept, the cut again lost
  nothing. With `O_DIRECT` removed too, the run failed, but only because all five voters refused to start (`its log is
  missing`), which says nothing of the checker. So I made two sharper ones, both without checkpoints. The first, with
  `O_DIRECT`, was caught, which fits the explanation above. The second skipped syncs only for the moment before the cut, so
  that the folders opened, and was caught too. Each time a client's `ONCE` count had gone back.
- **I again took a missing `checkpoint.tmp` for a missed aim.** Each aimed cut came within 0.7 s of the file's appearing, and
  the pace gives that checkpoint over a second. The log's syncs change no metadata, so I think that the cut dropped the file's
  creation. The cuts that left such a file behind were unaimed ones.
- **The recorder makes no `quorum` or `survives` check**, so I asked the nodes myself. With no three voters connected,
  the primary answered `UNKNOWN` and the others `NOTPRIMARY`. After the partitions, the clock steps and the slow disk, all
  eight nodes were still running.
- **A slow disk did not move the primary**, even at 10 operations and 1 MiB a second.

### Rehearsing with 30 million keys

Nine machines with 13 GB each, on 0.2.0, found what 100,000 keys had not.

- **A link that carries the load has no room to catch up.** One machine received 40 MB/s. It fell behind the load of 35 MB/s
  in its first seconds, and went from log to snapshot three times. It served only after the writes had stopped.
- **The donor sets a rebuild's time.** During 500,000 writes a second, an empty voter took 73 s, and a replica between two
  slow machines 278 s. The primary names the highest-numbered node that is free, so those should be fast leaves.
- **A restart depends on what else the machine does.** From a log of 72 million writes it took 14 s with the cluster idle, and
  from 77 million it took 34 s beside the benchmark's spinning writer.

## The full size again, for 0.3.0

I started 68 machines, timed three TCP streams from each, dropped the three slowest, and put the faster ones where they forward.

- **The load lost frames even at 26 MB/s.** It drew 143,000 repair frames, 319 catch-ups from logs and five snapshots. All 65
  served at its end.
- **The backlog that had never cleared now cleared in 7 s**, with the same 4 s stall, rate and timers. The machines were others.
  The simulator had given 1 to 5 s.
- **A burst under load stuck again, though the voters had two client threads.** The primary stopped 35 frames short on its own
  lab's count, and 51 labs still had frames to drop at the heal. Armed in silence, it ended everywhere. So the second thread
  helps, but does not cure it.
- **I rebuilt a voter and a replica at once to save time, and could not tell which had slowed the writes.** Nine machines had
  shown no delay, as they have too few replicas to start pacing. The replica alone then cost the writes nothing. The primary
  began pacing during the voter's wipe, before either snapshot, and the voter then took about 250 MB/s through a machine that
  forwards for 14 replicas. The delay lasted 60 s, which is both pacing's limit at these timers and about the snapshot's length.
  So I think that pacing caused it. I did not run the voter alone, or try a lower `catchup.bytes_per_second`.
- **A trial without readers flattered the network.** It carried a million writes a second for 10 s. With readers, and for 20 s,
  the primary paced them to about 670,000 after the first 10 s.
- **Two windows for the primary's CPU began before the writes did.** I repeated the one at 64 replicas. I saw the one at 16 only
  after those replicas were gone.

## The faults again, before the release

The fault runs on eight machines were made on `da879a3` too (1.7 million acknowledged writes, 19 power losses), and every promise held. They were
repeated on `85405c4`, because old files are freed more slowly there and frames can be spaced. `frame_slack` was 2 ms in three of those runs, but the gap
widened once at most, so they say little about it.

## The first runs for 0.4.0

On `42b05e8`, eight machines kept every key through the upgrade, and every promise through 16 power losses. On `a7c16a1`, 65 machines took 22 minutes to load, with 0.3% refused.
An offer of 400,000 `trading` writes a second was held to 29,000, with 3% refused. The primary was then an inner node of the tree. The faults ran under
20,000 `fields` writes a second with no readers: restarts took 0.41 to 1.43 s, ten rebuilds 67 to 280 s, and the killed primary 20 s.

## The runs on 0.4.0's final design

Flow control, repair, the applier, fail-over, catch-up and log recovery had changed, so everything ran again. The machines were virtual, with 4 cores, or 6 for a voter.
Nodes ran as plain `tidecast serve` on VXLAN links and kernel bridges, where earlier full-size runs had a lab on each machine. That, the other timers and the other machines all stand between these
figures and the earlier ones.

### The upgrade and power cuts

| Commit | Run | Result |
|---|---|---|
| `2bf90d2` | Eight nodes of 0.3.0 with 300,000 keys, a backup, three `ONCE` requests that a guard refused, and the documented upgrade, with the program swapped in place of a package install | The exports from before and after were equal, `LASTONCE` gave 3, and eight hashes were equal. |
| `2bf90d2` | `torture record` for 125 s, with no fault | Every promise held over 1,068,686 acknowledged writes. 2.1% of its reads were refused, and I did not look at why. |
| `505eeea` | 115 s and nine power cuts: six of all five voters, two of one, and one of the three replicas | Every promise held over 801,431. It made no checkpoint, hence the next run. |
| `61232e3` | Five voters with `checkpoint_after` at 2 MiB, for 75 s, and four cuts of all five | Every promise held over 1,072,795. One cut left `checkpoint.tmp` on two voters. |

I ran no control with the syncs removed this time.

### The rehearsal found a fault

Nine machines in a tree loaded a million keys at 36 MB/s, on `505eeea`. Two standbys and one plain replica sat behind a slower link.

- **Those three refused reads for 47 s, of which 33 s came after the writes had stopped.** They counted as "many are behind", so they gave up their TCP transfers and stayed
  with NACKs. But one plain replica is not enough to slow the writers, and `scale` 40 had limited repairs to 10 MB/s. `1b5c388` counts only plain replicas, and
  I set `repair_slot` by name from then on. I did not repeat this run after the fix.
- **Slow standbys slow nobody.** An offer of 600,000 writes a second was then held to 183,000. In those 20 s the two standbys refused for 6.1 and 6.6 s,
  the replica for 1.2 s, and the others for 0.05 s or less.
- **Three readers reported 12,853 wrong answers.** I had started them 5 s before the load ended. The ones that I read name keys that were not loaded yet, at
  numbers inside the load. The writer's own check passed, and no reader that began after a load reported any.

### 65 machines

I timed TCP between 67 machines (22 to 385 MB/s sent), dropped the two slowest, and put the fastest where they forward. The load of 30 million keys, on `bdebc70`, took 508 s, or 24.6 MB/s.
It drew 60,000 repair frames, 110 catch-ups from logs and no snapshot. Tables refused for 2.1% of that time, and for 8.6% of the worst 5 s.

One writer then ran `trading` at 70,000 writes a second for 540 s, and each of the 60 plain replicas had a reader making 20,000 reads a second. The rolling restart took the nodes to `1b5c388`.

| Step | Result | Reads refused |
|---|---|---|
| No fault, 40 s | | 0.43% |
| A rolling restart, with `status --can-stop` before each stop | 56 s for all 65. Each served 0.21 to 0.95 s after its start (median 0.44), with no snapshot. | 1.2%, with each node's own restart |
| Ten replicas killed and started empty | They served after 54, 59, 61, 98, 119, 139, 187, 189, 212 and 226 s. All but 2 s of each was the 12.65 GB transfer. | 0.27% at the other 50 |
| The primary killed, with four rebuilds still running | The next epoch opened after 1.0 s, which is the election timeout. The slowest acknowledgement took 2.0 s. The node served 28 s after its start, from 21 GB of log. | All, for about 1 s |

The writer held its rate, with acknowledgements of 18 ms at the median and 839 ms at p99. No answer was wrong, every key equalled the replay, and 65 hashes were equal.

- **My first try at the ten rebuilds started only three.** My script took a zombie main thread for an ended process, and seven nodes found their port still in use. I killed
  the three again and started all ten. Two of those three had served, after 74 and 111 s.
- **I suspected the handover, wrongly I think.** When the primary was restarted, 31 nodes refused for 0.5 s, which is exactly `probe`. But they were the 31 machines behind one link. Three later handovers
  of the idle cluster cost six nodes up to 12 ms, and the others nothing.

### Overload

These runs wrote the first million keys of the full table, on `1b5c388`, for 31 to 36 s each, with the same 1.2 million reads a second. Each began 13 to 32 s after a reload of those keys, so a pace was already in place.

| Offered | Held | Refused: all readers | The median replica | The worst replica |
|---|---|---|---|---|
| 125,000 | 124,600 | 1.1% | 0.9% | 2.8% |
| 250,000 | 161,800 | 2.0% | 1.0% | 38% |
| 250,000 | 182,300 | 1.5% | 1.1% | 17% |
| 350,000 | 151,700 | 1.1% | 1.1% | 14% |

No run had an election, a snapshot or a wrong answer, and 65 hashes were equal at the end.

- **Writers are slowed, but about 1% of reads are still refused, at the rate that the network carries as well as at twice that.** The pace swings between about 11 and 50 MB/s every 5 to 10 s,
  and whole subtrees refuse together, mostly as `silent`. Some of that is the network: at 14 MB/s, with no frame lost, there were still 5 s spans with 2 to 3% refused.
  I did not measure the tunnels' delay without Tidecast, so I cannot say how much is the pace overshooting.
- **The worst replica was the same leaf in the three heavy runs.** One slow replica does not set the pace, by design.
