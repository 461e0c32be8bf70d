# A paused replica, while the burst lasts

## The problem

Under 336 MB/s of whole records, a replica that was paused for 300 ms refused for 4 s, until the burst ended. With all plain replicas cut off
for 1 s under overload, the last served after 17 s and the primary gave way. [The earlier round](catch-up.md#figures) left these untraced.

All runs here are labs of 16 replicas, with 1 million keys, `--memory 640MiB --memory-disks 4GiB` and default timers, on a shared 32-core EPYC VM whose
cores differ in speed by up to twofold from one second to the next. The later ones include an early form of the one-law pace.

## The trace

`experiments/catch-up-trace.patch` makes a node that is behind log, every 50 ms, what it lacks and where its thread's time went. It also makes a
donor log how long it ran and how long it waited for a core. There were three limits.

**The returning replica received everything twice.** It decrypted each live frame and dropped it, being more than 32 MiB behind, and then fetched the same
bytes over TCP. Under `trading` at 280 MB/s, frames and the lab's switch took 35% of its core, the transfer 20% and applying 45%. That applied about
280 MB/s, so it gained nothing: in one trace the lag stood between 220 and 236 MB for over a second, with the core full.

**The donor had to outrun the log, with whatever time it got.** It needs 0.3 to 0.45 s of a core for each GB. One that shared two cores with the benchmark's
reader and auditor, 17 scrubs, five checkpoints and the kernel's disk workers ran for 1.1 s and waited for 7.2. That is 170 to 280 MB/s.

**A crowd that had missed more than the primary held** needed twelve transfers, with nothing to slow the writers meanwhile.

## What was tried

| Design | Result | |
|---|---|---|
| **Keep the live frames**, and fetch only the gap | A pause under `trading` went from 5,307, 2,813 and 4,822 ms to 784, 624 and 695, in labs that held 1.1 and 1.2 million writes a second. The second also had scrubs and checkpoints at nice 10. With a starved donor and nothing else changed, three trials took 1.0 to 1.6 s, and one without it had not ended after 9 s. | Taken |
| **Scrubs and checkpoints at nice 5** | A donor waited a median 0.3 s for each second that it ran, against 0.7, over 4 and 14 transfers. The time to serve did not move beyond its noise. Lower still might hold up the log, which keeps pace with a checkpoint. | Taken |
| **A voter holds a table's worth of log**, not half | The cut-off went from 16.8 s and a handover, by snapshots (next row), to 2.8 and 2.6 s by broadcast. It costs a voter up to 512 MiB more, and nothing from a `memory` of 2 GiB on. | Taken |
| A snapshot as soon as more than a table is missing | That is the 16.8 s. Twelve joiners replayed 450 MB/s with little time left to load, and report no load meanwhile, so writers were not slowed. A standby that gave two snapshots fell behind. | No |
| Transfers, not broadcast, for up to four replicas | Three paused served after 792 to 1,079 ms, against 418 to 669, and once after 9.7 s on a core with no time to spare. Writers were not slowed, though. | No |
| A second thread: recovery's `BulkApplier`, on the background cores | 5.1, 0.9 and 9.0 s, against 0.7, 0.45 and 0.15. Each run waits for a helper that waits for a core, and frames are lost meanwhile. | No |
| Batches of 256 KiB in place of 48 | 0.35, 0.55 and 1.0 s. Prefetching already reaches 32 KiB ahead, and the longer turns lost frames. | No |
| Four reads of the transfer in a turn | 0.15, 0.3 and 0.4 s in that lab, but no better than one read in the next. | No |
| Skipping changes that a later one overwrites | Not built. The keys that repeat are the cached ones, and finding them means decoding and hashing every change, which is much of what applying costs. A table that skips could also give no snapshot and take no checkpoint. | No |
| No work for readers | Not built. It is a few stores for each change, to lines that the writer holds anyway, and scans rely on them too. | No |

Each variant had three or four trials. For the batches and the reads, its trials differ by more than the variants do.

Keeping frames adds no state. The log still grows only `retransmit_buffer` beyond what is applied, so a standby confirms no more than before, and the ring's
other bytes just wait. Three things went wrong at first:

- A second gap made the transfer stream through all the kept frames to reach it. A transfer now ends when it meets them, and the next starts when the log has
  come to the next gap.
- A piece of a transfer could be longer than the part of the ring that is mapped twice. Three of the simulator's 400 seeds crashed on it.
- Touching a plain replica's ring before it started took up to 1.6 s on cold memory. A thread now does that beside the start.

## Against the targets

The floor is the pause times R / (A - R). A is the highest rate of live writes that the replica's core could have followed, taken from the same trial's trace.

| Event | Target | Served after, ms | Floor, ms |
|---|---|---|---|
| `pause`, `trading` at 1.5 million/s, with the switch on the replica's core | 300, or 1.25 times the floor | 1,734, 1,043, 637, 983 | 2,740, 1,210, 650, 1,390 |
| The same with `--replica-workers 4`, and no readers | The same | 340, 515, 416, 345 | 288, 421, 269, 330 |
| `pause-rejoin`, `records` at 750,000/s: the three paused | 600 | 441, 669, 418; and 364, 620, 511 | About 420, for an A of 550 MB/s |
| The wiped one | 2,000 | 5,144, 1,697, 2,542; and 1,125, 2,623, 938 | About 900, its best with a free donor |
| `cut-off`, `records` overloaded at 1.04 million/s | 3,000, and the primary stays | 2,810, 2,575 | 1,370 and 1,200: the gap at 400 MB/s of repairs |

**One pause** is now limited by the returning replica: its core is full from the first frame to the last. It beats the floor where the switch shares that
core, since a fetched byte costs less than one that the switch carries. With a core of its own it takes 1.05 to 1.55 times the floor, since a fetched byte
then costs more than a frame's: 0.6 to 0.75 s a GB against 0.42. The others' `apply_to_serve` p50 was 73 and 74 µs, calm and during, and 28 and 27 in the second row.

**Three paused** count as many, so they are repaired by broadcast and writers make way for about half a second. Two trials of six missed by up to 69 ms.
Neither lab quite held the offer, and in the second the primary changed once. **The wiped one** missed in three of six, where the donor waited for a
core for up to four times as long as it ran, or the new process lost frames while it started.

**The cut-off** resent 800 MB for a gap of 520, since a ring of 160 MiB keeps live frames only towards the end. A crowd that misses more than the
primary holds is still slow. Loading replicas would have to report their load, so that writers make way for them.
