# What a write costs outside the table

**Problem.** Once deciding and applying run on several threads, the node threads, the link and the disks set the limit. Three million `trading` writes a second leave each 333 ns, and five million 200.
The primary's node thread showed 530 to 580 ns on an EPYC of family 25.

[Sealing on other cores](sealing-threads.md) has later figures.

## Method

That figure misleads, since a polling thread with time to spare takes small batches. So `experiments/free-table.patch` makes deciding and applying free, which saturates the rest. It checks no answers and makes no reads.
Its switches take turns of 150 ms in one run, in a lab of five with eight client threads, five switch threads and logs in memory. Figures are medians of about eight turns, on 32-core virtual machines.
Turns differ by 20% or more, so a difference under a tenth means nothing.

## The bytes

A write is 195 bytes of log. This split is computed from the workload's mix.

| Values | Keys | Items' headers | `ONCE` | Records' headers |
|---|---|---|---|---|
| 118 | 56 | 13 | 6 | 2 |

Most of the values are random. An 8-byte hash in place of each key that exists already would save about 15%, but the change feed, archives and a replay over a snapshot need the keys. Halving every header would save 5%. So the encoding stays.

## The floor

These costs come from profiles of saturated threads on family 25. Those at 9,000 are estimates, put together from three runs. A frame holds 45 writes at an MTU of 9,000 and 6.9 at 1,500, and a batch holds 22.

| The primary's work | Paid for each | Cost | ns a write at 9,000 | At 1,500 |
|---|---|---|---|---|
| The kernel, with the far end of the veth pair | Frame | 5 µs, or about 7 for a jumbo frame | 150 | 750 |
| Sealing | Byte | 2.1 GB/s | 90 | 97 |
| Taking batches from other cores, and giving them back | Batch | About 1 µs | 40 | 45 |
| Confirmations, the clock and the protocol | Turn, and frame | The rest | 125 | 230 |
| **All** | | | **405** | **1,120** |

The node thread does nothing for each write, and little for each record. It passes over the bytes twice, to copy them into the ring and to seal them. The checksum is the log thread's.
So the floor is about 240 ns on one thread, and 90 beside a sender. A standby's thread takes 180 to 230 ns at that rate, of which opening frames is about 60, copying them 15 and the kernel 35.
Debian's cipher library uses 128-bit AES instructions on this processor, and the wide ones only on family 26.

## What was tried at an MTU of 9,000

Cells give million writes a second, with the worst and best turns.

| Variant, and its switch | Family 25 | Family 25, on a noisier day | Family 26 |
|---|---|---|---|
| No sender (s0) | 2.45 (2.2–2.8) | 2.46 (2.1–3.2) | 4.61 (4.5–5.0) |
| The [first sender](sending-thread.md) (s1) | 3.80 (3.5–4.2) | | 6.00 (5.8–6.8) |
| **A sender for streams only** (s2) | 3.72 (3.6–4.5) | 3.66 (1.8–4.6) | 6.24 (5.2–8.2) |
| **Admit 32 KiB in a turn**, not 8, without a sender (c4) | | 3.13 (2.1–3.8) | |
| **Both**, with 24 KiB on family 26 | | 3.93 (2.4–5.0) | 7.41 (5.9–7.7) |

Both were kept, the second as four frames' worth, and only where other threads decide. At an MTU of 1,500 that is still one batch, since a turn could not send more.

A whole run with both, on a quiet family 25, carried 4.49 million. The primary took 194 ns, a standby 191 and the lab's switch 204, so all three were near their limits together.
Wherever the switch saturated, nodes refused reads for 8 to 21% of their time. I take those to be the two slowest standbys, which flow control lets fall behind.

None of these gained anything beyond the noise, and none was kept. The first column is against 2.45 million, the second against 3.93, and the third against 6.24.

| Failed try | No sender | With both | Family 26, with a sender |
|---|---|---|---|
| Prefetch a received frame, and the next slot (r) | 2.47 | 3.94, with p | 5.67 |
| Prefetch a follower's log ring (p) | 2.34 | | 6.15 |
| Prefetch in the lab's switch (w) | 2.33 | 4.03 | 5.85 |
| Fence the ring once a megabyte, not at each claim (x) | 2.39 | 3.74 | 5.86 |
| Read a doorbell before writing it (d) | 2.33 | | 6.23 |
| Confirm a quarter as often (g40) | 2.32 | 4.10 | 6.18 |
| Fetch batches a turn early (a) | | 4.13 | 5.99 |
| Leave the sequencer's line alone when answering (b) | | 3.73 | 6.13 |
| A sender's queue of 8 frames (q8) | | 3.66 | |

Prefetching the sender's next slot gave 3.66 against 3.69, and was dropped. Sealing is now 42% of the primary's thread. The sender could take that too, but no lab could show the gain.

## An MTU of 1,500

The kernel's cost for a frame is the whole limit, and its profile is flat. Each thread of the lab's switch pays it too, and also forwards confirmations. So the switch was 96 to 100% busy in all but the profiled run.

| Variant | Family 25, whole runs | Family 26, turns |
|---|---|---|
| No sender | 1.29, and 0.96 under the profiler | 1.54 (1.2–2.0) |
| A sender | 1.59 | 1.44 (1.2–2.0) |
| That, and confirming a quarter as often | 1.45 | 1.48 (1.2–2.0) |
| That, a tenth as often, with prefetching | | 1.65 (0.8–2.1) |
| A sender, and frames in trains of six (t6) | | 1.49 (1.2–1.8) |

So the lab stops at about 1.5 million, and what a real switch allows was not measured. Leaving the marks out of most frames would save 4% of them. Only segmentation by the device could do much more, and that needs IP and UDP.

Four runs of turns at this MTU were void. They had needless elections, which I blamed on the overloaded switch. But turning the sender off could leave the node thread waiting for a slot until it came on again, which was a bug of the switches alone. The one run after its fix had none.

## Real disks

Five voters shared one virtual disk. With the free table, family 26 carried 2.2 to 2.4 million writes a second, and then 1.5 to 2.3 while the disk's rate stayed at 2.1 to 3.0 GB/s, as checkpoints began. After about 8 GB the disk fell to 0.4 GB/s, and the cluster to 0.3 million.
Five bare writers did the same straight afterwards: 2.9 GB/s for 9 GB, and then 0.3 to 0.8. So the limit is the disk's bandwidth, and the log reaches about four fifths of it.

On family 25, runs of 12 and 10 s averaged 1.26 million with the free table and 1.07 with the real one, with turns from 0.2 to 3.7. A voter with its own disk needs 200 MB/s for each million writes a second, and more for its checkpoints.
