# Separate machines

## The problem

One machine cannot hold 65 copies of 12 GB, and killing a process does not drop what it wrote without a sync. So there
was a fault run on eight machines and a full-size run on 65, each rehearsed first with a namespace for each machine. The
figures are in [docs/separate-machines.md](../docs/separate-machines.md).

## A power cut on one machine

ext4 has an ioctl that stops a file system without flushing its journal. I expected that it could not catch a missing
sync, since the log is written with direct I/O and so is past the page cache. It does: a segment is reserved with
`fallocate`, and its blocks read as zeros until the journal records that they were written.

A preloaded library changed the program's calls, and `tests/test_power_cut.py` ran once on each variant:

| Variant | Both cases |
|---|---|
| As built | Pass |
| No `fdatasync` on log segments | Fail. After the first cut, nodes served write 481 of 746 acknowledged, and 525 of 752. |
| No `O_DIRECT`, syncs kept | Pass, so the syncs alone are enough |

A recycled segment's blocks are already written, so a sync that was missing only there would not show.
`src/storage/crash_test.cpp` does not depend on that.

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
  them full. `repair_slot` allowed 40 MB/s of repairs, twice the writes, which was too much for these links. I did not try
  a larger one. Repairs do not back off when they are themselves lost, and that was not fixed then: see
  [overrun-links.md](overrun-links.md).

## The repeat for 0.2.0

The plan was to repeat both runs after the changes to the log, snapshots and repair. No machines could be had, so the
faults ran in namespaces and the full size did not run.

- **One control stopped working.** With the log's sync skipped and `O_DIRECT` kept, the cut lost nothing, where the
  earlier build had lost writes on separate machines. My explanation is that new segments are now zeroed ahead of the
  batches, and that a checkpoint's sync had committed those blocks. `tests/test_power_cut.py` still fails both cases
  without the sync, and still passes without `O_DIRECT`.
- **My first two runs of cuts during checkpoints proved little.** They held, but I looked for `checkpoint.tmp` after the
  cut, which had mostly dropped it. I ran both again and looked before the cut. The docs give those.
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
