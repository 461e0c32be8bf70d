# Acknowledgement latency

The target for `ack_us` p50 is 500 µs, at 16 replicas and 1.5 million writes a second. The lab gave about 1,300 on new log
segments and 750 on reused ones. **The target is missed.** [Zeroing ahead](#zeroing-ahead) later brought new segments close to reused ones.

The machine and commands are those of [xdp-or-packet.md](xdp-or-packet.md#method), with `fields`. The disk is ext4 on
virtio, with one queue, a write-back cache and no FUA. Times are in µs, one for each run.

## Where the time goes

| Logs on the disk | Logs on tmpfs | `ack_us` p50 | p99 |
|---|---|---|---|
| All five | None | 1,376, 1,442, 1,262 | 2,392, 2,589, 3,080 |
| The primary's | The standbys' | 475, 426, 434 (disturbed) | 1,114, 688, 672 |
| None | All five | 118, 113, 89 | 260, 266, 248 |

The disk alone shows the same. Each writer makes a direct write of 32 KiB and syncs it, in a loop (p50):

| Blocks | 1 writer | 3 writers | 5 writers |
|---|---|---|---|
| Reserved, `fdatasync` | 230, 207, 249 | 432, 370, 431 | 603, 497, 516 |
| Written before, `fdatasync` | 156, 143, 155 | 261, 246, 253 | 317, 369, 365 |
| Written before, `RWF_DSYNC` | 147, 145, 151 | 254, 274, 247 | 368, 312, 314 |

A write waits for the sync in progress and then its own, on the slowest of three voters: nearly two syncs. The middle
row of the first table flatters a cluster with a disk for each voter, since it waits for one disk and not three.

## Designs

| At 16 replicas | `ack_us` p50 | p99 |
|---|---|---|
| As built | 1,376, 1,442, 1,262, 1,425, 1,327, 1,229 | 2,032 to 3,146 |
| One call with `RWF_DSYNC` (`experiments/write-with-dsync.patch`) | 1,294, 1,343, 1,278 | 2,228, 2,490, 2,048 |
| Five cores for the log threads, not two | 1,425, 1,311, 1,393 | 2,523, 2,654, 2,556 |
| Zero-filled segments (`experiments/zero-filled-segments.patch`) | 844, 811, 958 | 4,850, 6,947, 4,456 |
| Two standbys rest (`experiments/resting-standbys.patch`) | 1,278, 1,229, 958, 1,081, 1,163, 1,163 | 2,032 to 2,818 |
| Both of those | 967, 1,163, 795 | 4,522, 14,156, 3,473 |

| At 64 replicas, 500,000 writes/s | `ack_us` p50 | p99 | p50 in two disturbed rounds |
|---|---|---|---|
| As built | 1,196, 909 | 12,845, 4,719 | 2,621, 4,325 |
| `RWF_DSYNC` | 1,081, 999 | 13,763, 7,274 | 2,327, 2,327 |
| Zero-filled | 836, 827 | 14,418, 6,947 | 1,573, 3,441 |
| Two standbys rest | 918, 868 | 5,702, 12,845 | 1,704, 2,294 |

- **`RWF_DSYNC`** saves a system call and, without FUA, no request to the disk. It may pay on a drive that has FUA.
- **Zero-filling** takes a third off the median and doubles the p99 at 16. It also [loses the burst](log-on-disk.md#zero-filling-new-segments-not-taken).
- **Resting.** The two standbys after the primary sync at once. The others sync every 10 ms, or at once for 50 ms after
  acknowledgements stall for 3 ms. Going from five busy writers to three should have saved two fifths, and saved one
  seventh. They did rest (530 to 740 syncs in a run, against 4,400 to 4,800), but the other three synced about a quarter more often.

## Reused segments

A two-second run in a fresh lab writes only to new segments. In a 45-second run at 16 replicas, the median fell
after about 35 s. By the end half of the segments had been trimmed, and a trimmed one is reused. `ack_us` p50, as the range over five-second intervals:

| | First 30 s | Last 10 s |
|---|---|---|
| As built | 1,114 to 1,180; 1,114 to 1,343 | 754 to 778; 688 to 778 |
| Two standbys rest | 893 to 1,130; 983 to 1,147 | 631 to 696; 664 to 713 |
| As built, disturbed | 1,245 to 1,753; 1,704 to 1,884 | 844 to 2,392; 1,016 to 1,491 |
| Resting, disturbed | 901 to 1,638; 999 to 1,409 | 745 to 967; 721 to 1,507 |

So a log that has run for a while already has what zero-filling offers. As built, the interval from 30 to 35 s had
a p99 of 124 to 273 ms in all four runs, and the one from 10 to 15 s had 41 to 361 ms. Neither was traced, and checkpoints have been
[rewritten](checkpoints.md) since.

A first attempt to reach reuse quickly, with 12 s of `records` at 600,000 a second, overran the disk, which held 340,000 to
510,000. The `fields` runs after it gave p50s of 885, 1,393 and 9,306.

## Choice

None of these designs was taken. The best still misses, at about 670, and gains a tenth. It gains that only where voters share a
disk, which no real cluster should. With a disk each it would give up the choice of the fastest two standbys in four, and
add 3 ms whenever a favoured one stalls.

## Zeroing ahead

The disk serves one request at a time, in about 40 µs. A write and its sync are two requests on blocks written before,
and four on reserved ones, by the disk's own counters. There is no ext4 journal to blame, and no FUA or write-zeroes command to use.

A probe wrote 60 MB/s from each of five threads on an otherwise idle machine, and worked out the wait for the first and any two others.
One run of 0.5 s each; neighbouring runs of one design differ by up to 200 µs:

| Probe | p50 | p99 |
|---|---|---|
| Written blocks | 466 to 569 | 925 to 1,836 |
| The same, two syncs in flight for each writer | 651, 674 | 1,265, 1,320 |
| The same, all five starting together | 398 to 596 | 814 to 1,349 |
| Three writers | 284 to 488 | 516 to 3,784 |
| One writer, so a disk for each voter | 147, 179 | 365, 524 |

With the 110 µs that the cluster takes on tmpfs, five voters on this disk cannot reach 500. Overlapping syncs only lengthens its queue.

What can be removed is the cost of new segments. A small batch that reaches reserved blocks now carries zeros behind it in the same
request. A large one does not, so the burst is kept, which filling whole segments had lost. On a second 32-core VM with a busy host, 16 replicas,
100,000 keys, 1.5 s in a fresh lab, three rounds:

| | p50 at 1.5 million writes/s | p99 | p50 at 10,000 |
|---|---|---|---|
| 0.1.0 | 1,409, 1,654, 2,785 | 2,916, 6,029, 15,597 | 974, 1,294, 991 |
| Huge pages only | 1,474, 2,326, 1,327 | 4,653, 10,747, 3,440 | 1,163, 1,179, 999 |
| 256 KiB of zeros behind batches up to 64 KiB | 1,228, 1,081, 1,769 | 7,143, 4,063, 7,798 | 638, 614, 999 |
| The same, log threads on one core | 1,081, 1,179, 1,114 | 2,588, 3,768, 4,915 | 753, 737, 679 |
| The same, with that core kept from halting | 1,048, 999, 1,409 | 4,030, 3,964, 7,471 | 614, 663, 1,146 |
| **1 MiB behind batches up to 128 KiB (taken)** | 835, 999, 1,458 | 6,356, 4,030, 6,684 | 565, 663, 729 |
| Reused segments, for comparison | 901, 753, 1,310 | 3,899, 2,850, 8,388 | |

The runs at 10,000 followed the others without reloading the keys, so their answers could not be checked. The price of zeroing is
about 70% more bytes written until segments are reused, and perhaps some p99, which these runs are too noisy to show.
