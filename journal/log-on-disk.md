# The log on disk

Every acknowledgement waits for three voters' syncs, at up to 600 MB/s each, and a fail-over waits for a truncation
and a vote. All figures are from a shared 32-core VM with ext4 (no journal, mounted with `discard`) on a virtio
disk. Other work ran on it throughout, so the load average is given. "Wait" is from when a record was due until it
was synced, as printed by

    build/storage_benchmark NEW_FOLDER KEYS CHANGE_BYTES BYTES_PER_SECOND TIME...

## What a sync costs

A direct write, then `fdatasync`, 500 times, on a quiet machine (p50 / p99, µs):

| The file's blocks are | 4 KiB | 128 KiB |
|---|---|---|
| Appended | 243 / 393 | 226 / 417 |
| Reserved by `fallocate` | 179 / 326 | 242 / 357 |
| Written before | 115 / 204 | 156 / 277 |
| Written before, with `O_DSYNC` for the sync | 118 / 255 | 154 / 277 |

So trimmed segments are reused. A random salt in the segment's label and in each batch header keeps the old contents
from passing as log, with no need to erase them.

## Zero-filling new segments: not taken

Until the first segment is trimmed, after about 2 GiB, there is nothing to reuse. Filling new segments with zeros
makes their syncs as cheap, and doubles the bytes written (`experiments/zero-filled-segments.patch`). Three
alternating runs each, 10,000 keys, at a load average of about 50, which inflates every figure:

| | Reserved only | Zero-filled |
|---|---|---|
| Wait p50 at 60 MB/s, µs | 950, 795, 1,016 | 705, 598, 696 |
| Wait p99 at 60 MB/s, ms | 5.0, 6.3, 6.5 | 14.3, 7.1, 5.1 |
| MB/s held of 600 offered | 599, 563, 574 | 482, 466, 387 |

Zero-filling wins a quarter of the median at a moderate rate, and loses the burst. The burst is the requirement,
and the gain ends once segments are reused, so new segments were only reserved. Filling only while the log is slow
gets some of both, and was [taken later](acknowledgement-latency.md#zeroing-ahead).

## Truncation and installs overwrite nothing

Cutting a file, or rewriting its last block, puts synced data at risk and takes several steps. Here a later segment
overrides earlier ones from its first position, so a truncation is one empty batch in a spare: one sync. The
checkpoint's label names the first segment of its log, so installing a peer's snapshot is one rename.

The crash test copies the folder before every sync, rename and unlink, tears the unsynced writes, takes the names as
they are or as last synced, and recovers each copy. To check the test, six rules were removed in turn: the batch's
sync, the folder's sync after a rename, the rename before reuse, the first segment in an installed label, the
promise's second copy, and the sync of a checkpoint's label. It failed each time.

## The spikes came from freeing, not from writing

With a million keys at a load average of 8 to 13:

| Offered | Syncs/s | Wait p50, µs | p99, ms | Worst, ms |
|---|---|---|---|---|
| 2 MB/s (1,000 keys) | 485 | 303 | 0.5 | 1.0 |
| 60 MB/s | 3,800 to 4,800 | 324 to 393 | 0.6 to 1.1 | 4.9 |
| 600 MB/s with checkpoints, at first | 5,000 to 6,900 | 207 to 315 | 22 to 52 | 71 |
| The same, freeing the old checkpoint in steps | 3,600 to 4,800 | 315 to 455 | 1.5 to 1.7 | 16 |

Checkpoints were paced from the start, on the guess that their writes would be what hurt. Timing each system call
showed that every spike lay inside the `close` of the replaced checkpoint, which took 54 to 84 ms while its blocks
were discarded. It is now shrunk 4 MiB at a time. Unlinking a 64 MiB segment cost the log 6 to 8 ms in the same
trace, and got the same treatment. Unpaced, the log took 0.9 to 1.4 GB/s.

The steps came a millisecond apart, which was still too fast for five voters on one disk. After the first checkpoint of a 2.2 GB table they
discarded 3 GB in a second, and acknowledgements were 87 and 90 ms late in two runs. Steps now come every 10 or 20 ms, but for segments that the log cannot
reuse. In one run nothing was then 15 ms late.

A second run fell 4 s behind, from before its checkpoints ended, and I suspected the leash. It was the virtual disk. Five logs on new segments and five checkpoints write
1.2 GB/s. Five bare writers at that rate kept up for 21 s, and then fell 4.7 s behind.

## Restarting with 30 million keys

The folder had an 8.2 GB checkpoint and 9 GB of log, ending in 74 million 16-byte patches. Load average 12 to 20.

| Step | Time |
|---|---|
| Getting 13.7 GB of huge pages for the table | 13 s |
| The checkpoint and the rest of the fill | 8 s |
| The patches, at 140 ns each | 10.5 s |

That is 32 s against a target of 20. With a private table, which faults as it fills, four runs took 20 to 34 s, and
in the slowest 40% of the profile was the kernel clearing pages.

The first rule was to checkpoint once the log is as large as the table. For 36-byte patches that allows 330 million
of them, or 46 s of replay. A write now counts as at least 200 bytes, which allows 60 million, or about 8 s. The price
is that 1.5 million small writes a second keep a 12 GB checkpoint running about half the time or more. The restart
was not timed again after this change. Only a replay on several threads would remove the trade-off.

Checkpoints have since [stopped carrying records](checkpoints.md).

## Bandwidth

Five writers, each with a direct write of 2 MiB and a sync in a loop, in GB/s for all five:

| Buffers on | Reserved blocks | Written blocks | On a second VM |
|---|---|---|---|
| Small pages | 1.5 | 1.7 | 1.8 and 2.2 |
| Huge pages (taken) | 2.0 | 3.0 | 3.9 and 4.6 |

A request from small pages is a list of up to 254 pieces, and the virtual disk pays for each. Reads went from 2.0 to 3.3 GB/s. The
limit on reserved blocks moved between 1.35 and 2.5 GB/s within an hour, with the host's other load.

One `records` write is about 410 bytes in each of five logs, so 1.5 million a second are 3.1 GB/s, and checkpoints of a million keys add 40%.
At 16 replicas, offered more than they hold:

| | Million writes/s | The limit |
|---|---|---|
| Second VM, 5 s, 0.1.0 | 0.55, 0.52, 0.70 | |
| Second VM, 5 s, 0.2.0 | 0.67, 0.72, 0.77 | Not the disk's bandwidth: its probe gave 3.6 to 3.9 GB/s |
| First VM, logs on tmpfs | 0.80 | Not the disk. A profile put the primary's thread at about 1.1 µs a write |
| First VM, 2 s, no checkpoint | 0.62 | The disk: 1.28 GB/s with four requests queued, when its probe gave 1.35 to 1.74 |
| First VM, 18 s | 0.43, and 0.25 to 0.62 by the second | The disk. It fell to 0.7 GB/s while old checkpoints were discarded |

Writing each checkpoint over the one before the last would avoid those discards. It was not built: it keeps two checkpoints on
disk for good, and a start would have to free one.

## Restarting with 30 million keys

With 30 million keys, on the second VM, one run each:

| From | Time |
|---|---|
| 13 GB of log alone, in a lab, until the voter serves | 6.1 s |
| A 13 GB checkpoint, the 354 million patches that it omits, and those after it (`storage_benchmark FOLDER 30000000 16 0 65s`) | 40 s |

The second is near the worst case, and **misses the target**. At 1.5 million patches a second a scan takes about 150 s, so a start
has 225 to 450 million to replay. I had put that at 60 million above, forgetting the scan. They cost up to 130 ns each on uniform
keys, most of it waiting for address translation. Bounding them by a faster scan would write about 300 MB/s for ever, and was dropped on paper.

Replaying patches on eight threads (`experiments/threaded-replay.patch`) gave the right state and no gain at the sizes tried. The
thread that decodes the log must hand each patch to another core. Costs are from profiles, since faulting in the table swamped the wall times:

| Hand-over | Keys | For each patch, on the decoding thread | Patching at once |
|---|---|---|---|
| 8,192 lists by key | 8 million | 85 ns or more | 100 ns |
| One list that every thread sifts | 8 million | 77 ns, and 22 of waiting | 100 ns |
| The same, claiming its lines ahead | 3 million | About 50 ns | About 45 ns |

It might gain at 30 million keys, where it was not run. Having each thread decode the log for itself would need no hand-over, and was not tried.
