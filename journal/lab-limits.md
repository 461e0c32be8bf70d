# A lab that can show a gain

Three limits of the lab hid the product's: five logs on one disk, a switch on the replicas' cores, and a host that stalls.
The runs here are single ones of 2 to 4 s with 8 replicas, on a 32-core EPYC virtual machine (family 26).

## A disk for each voter

| Option | Result |
|---|---|
| A tmpfs with huge pages, filled and emptied first | 1.1 million `trading` writes/s, with the primary half idle. The host takes free pages back, and a fresh one costs 27 µs. |
| brd, null_blk, ublk | Not in this kernel. |
| zram | Not tried: it compresses on the log's thread, and frees what is overwritten. |
| **ext4 on a loop device, over a file in memory that stays allocated** | 667 MB/s for each of five voters, through two checkpoints, with default settings. The primary was the limit, and the two log cores were two thirds busy. |

Touching 20 GiB takes about 10 s of `lab up`. The price is a kernel worker for each write. It runs in the group of eight cores that made the write.
With a log core among pollers, four of those lost 1 to 3% of their time to it. So the logs' neighbours are now the background cores.

## The switch

A thread that fed two standbys was 86% busy at 1.65 million writes/s, and one that fed two plain replicas about 40%. A standby answers every frame, and the kernel mirrors
only to plain replicas. So each standby has a thread, and two plain replicas share one.

That puts 24 busy cores out of reach at 3 million writes/s. Nodes, sequencer, switch, clients and logs take 22, and the load 4 to 6.
Bare loops lost 0.07 to 0.14% of their time in three runs, and 1.7 to 5% in six others. A compiler ran beside one of those, and the rest were not traced. Each run reports its own share.

The lab of 0.5.0 deals the cores out like this:

| Job, on 32 cores | 8 replicas | 16 replicas | 64 replicas |
|---|---|---|---|
| Voters' own threads | 5 | 5 | 5 |
| Their log threads | 2 | 1 | 1 |
| Their client threads | 4 | 4 | 1 |
| Their switch threads | 4 | 2 | 1 |
| The sequencer | 1 | 1 | None |
| Plain replicas | 4 | 12 | 20 |
| Their switch threads | 2 | Shared | Shared |
| Load, checkpoints and catch-up | 10 | 7 | 4 |

## Busy time

A poller with time to spare shrinks its batches until it looks busy. At 1 million writes/s the primary's thread was 97% busy, with 15 writes a turn at 972 ns each.
At its limit of 1.65 million it was 98% busy, with 29 writes at 597 ns. So the report gives the batch beside each cost, and names a limit only when the rate was missed, starting from what the primary waited for.
A turn that works costs one more reading of the clock, against the 10 to 25 µs that such a turn takes under load.

One writer of the load took 520 to 730 ns a `trading` write in large batches, so the usual four can offer 5.5 million a second or more.
