# How much log a voter retains

## The problem

The default was 1 GiB on any disk, which is about 3 s at the full rate, so a reboot of the archiver's machine lost writes ([K14](bugs/K14-archive-breaks-for-good.md)).
Under a trickle, over 95% of that was padding ([K281](bugs/K281-padding-counts-as-retained-log.md)). Nothing showed how long the log lasted.

## Options

Only the last was built. The others fail by arithmetic.

| Option | Verdict |
|---|---|
| A larger constant | It fills small disks up to the room for a checkpoint. |
| A length of time | Five minutes are 87 GB at 290 MB/s, so it needs a bound in bytes anyway. |
| A share of the disk's size | Several voters on one disk, or other files, add up to more than it has. |
| Whatever leaves half of the disk free | It gives nothing on a large disk that is over half full. |
| An eighth of the free room and the voter's own log | Chosen. Each voter leaves seven times as much free as it takes. Five on one disk take five twelfths of its room, and all give way to other files. |

The old 1 GiB is the floor, so no disk retains less than before. On a tmpfs it is the ceiling too.
A `retain_log` that is set counts records, and the same share bounds their padding. Counting records alone would let 1 GiB take 40.

Catch-up does not use the share. A donor gives its log whenever it has it, so a replica of a small table would have replayed 64 GiB where a snapshot takes a second.

## What it costs

A start opens every segment. With five voters on one virtual disk and four busy cores, a standby answered `INFO` 0.13 to 0.29 s after a warm start with 55 segments, and 0.64 to 0.71 s with 1,076.
Those were three starts each, with segments of 2 MiB. So the share stops at 1,024 segments, which is about four minutes at the full rate.

After a start, a few megabytes of each segment are read in the background, and every 100 ms a voter makes two system calls for each. Neither was measured.
A review found that the share [ran into quotas](bugs/K336-share-of-the-disk-exceeds-a-quota.md) and [delayed proofreading](bugs/K338-old-log-delays-proofreading.md), and both are fixed.

The node's thread summed the segments' sizes for each of its reports. With 1,024 segments that took 1.3 µs from a warm cache and 13 µs from a cold one. The catalog now keeps the sums, and it takes 0.07 and 2 µs.

Until the log has reached its share, it is written to new segments and not to recycled ones. `disk_benchmark` ran each way three times in turn, for 3 s at 290 MB/s, with segments of 4 MiB on a virtual disk that others used too:

| Segments | Median wait for a sync, in ms | 99th percentile |
|---|---|---|
| New | 5.2, 5.7, 6.0 | 13.4, 12.3, 13.9 |
| Recycled | 4.5, 5.2, 4.6 | 9.7, 12.2, 9.4 |

Both kept up, but new segments made the wait about a fifth longer. That cost remains. It is paid once for each folder, for up to about four minutes at that rate, and `storage.largest_share` shortens it.

## How long it lasts

The age of the oldest write would be simple to show, but it says too little in a young cluster, and too much when a burst follows a quiet night.
So `status` divides what the voter would retain by the rate of the last minute.

## A wrong guess

The first version raised the log's bound by the retained batches alone. With 2 GiB in small segments, three voters then reported that their logs had outgrown it, since 5% of each file was an unused end.
The bound now allows for those ends.
