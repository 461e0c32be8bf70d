# Checkpoints that finish at any write rate

## The problem

Under a flat-out import no checkpoint finished, and [one lab grew to 69 GB](bulk-load.md). A checkpoint was a snapshot
like any other, so it had to write every record a second time before it could scan more. On a disk that the log
already filled it fell 256 MiB behind, failed without a word, and began again.

## Leaving the records out

The voter's log has those records. The first plan was to load all the entries and then replay the log from the
scan's start. It was dropped on paper: with a full table whose keys roll over, late entries plus early records can
need twice the capacity, and the voter could not start. So a checkpoint keeps the interleaving, with the records'
size where they would have stood, and the loader's argument holds unchanged. Older checkpoints still load.

The price is that a checkpoint file is no longer a backup by itself.

## Holding the log back

A checkpoint that cannot fail can still be slow. A fixed cap on the log was also dropped on paper: it stops writes for
the rest of the scan, which looks like a dead disk, and a checkpoint counts only once its end is acknowledged, which a
stopped log can prevent. Instead the log may grow by `checkpoint_after` plus what the scan has written. Syncs
continue for as long as the scan does, so the protocol needed no change.

I first let the log go once the scan had ended, guessing that the last syncs were too short to matter. The test, which
delays each write of a checkpoint by 40 ms, showed otherwise:

| Code | Most log on disk, against a bound of 29 MB |
|---|---|
| Before | 138 MB |
| Held during the scan | 88 to 96 MB |
| Held except while waiting for the table's thread or for an acknowledgement | Within it, in six runs |

## Measurements

A shared 32-core VM at a load average of about 100, so the rates say little. One run each of
`storage_benchmark FOLDER 2000000 400 0 5s 5s 5s`:

| Code | MB/s | Checkpoints | MiB of log after each 5 s | Restart |
|---|---|---|---|---|
| Before | 338 to 392 | 0 | 2,758, 4,358, 6,278 | 10.0 s |
| After | 332 to 359 | 4 | 2,304, 2,304, 2,688 | 3.5 s |

Five voters under `bench --workload records` for 30 s, with a million keys and both storage settings at 256 MiB,
took 5.2 to 7.4 GB in all from their first checkpoints on. The machine held only 126,000 writes a second, and no voter
reported a wait. All five were then killed, and started from checkpoints; the two that were inspected omitted records.
So holding back has been seen only in the unit test, never in a cluster.

## Many readers of one log

Each catch-up read the log with direct I/O. Fifteen readers of a 4 MB log read 60 MB from the disk. They now go
through the page cache, and read under 8 MB. The effect on acknowledgements with 60 replicas was not measured.

Writes stay direct. The kernel's read-ahead is off for these readers, so only blocks that are already synced get
cached, and a segment's pages are dropped when it is reused. A stale page would fail the salt or the checksum.

## None while the table only grows

A checkpoint was due once the log was as large as the last one. During an import that meant one after another, each as
large as the log that it replaced, and together about as many bytes as the log itself. Now the last checkpoint
and the log together must also exceed the table by an eighth. My first rule asked for twice the table, and a fault test, which rewrites half
of a small table, then waited for ever for its checkpoint. The timings were taken with that first rule; for an import the two are the same. An import of 30 million rows takes
none, and leaves 61 GB on five voters. The bound on disk space is the same, since the longer log stands where the old checkpoint did.

## Decisions that the simulator runs

The simulator had its own checkpoint policy, and never lost a folder. `CheckpointCycle` and `Custody` now hold those decisions, with no I/O, and the
threads and the simulator both carry them out. Two of the first 400 seeds stuck on one fault: a voter with neither files nor a table cannot save a vote, and
so blocked an election of all five for ever. It now exits. The queue of commands in the log's thread is still written twice.

## Taking turns

All five voters began each checkpoint within 20 ms. They now take turns by log position, which needs no message: positions are dealt round the five in stretches of a fifth of `checkpoint_after`, and a voter stops waiting for its stretch if the log stands still for 100 ms. An offset for the first checkpoint was
dropped on paper, since each voter pads its batches differently and the offsets would drift. At 1.5 million `trading` writes a second a scan takes 1.2 s, one
begins every 3.6 s, and after two rounds the voters' starts were spread over that period.

| 8 replicas, one run each | Together | In turns |
|---|---|---|
| One shared disk, 500,000 writes/s for 14 s, `checkpoint_after` of 512 MiB: acknowledgements, p99 / p99.9 in ms | 16.1 / 31.7 | 13.5 / 21.5 |
| The same: `send_to_serve`, p50 / p99 in µs | 93 / 467 | 79 / 356 |
| Disks in memory, 1.5 million writes/s for 11 to 16 s: reads refused | 2.0% | 0.66%, 0.11% |

The gain is small, and these runs are too few to be sure of it. The last row shows chance more than turns, as the next section explains.

## The pauses of 100 to 400 ms

I expected checkpoints. So every file operation, every wait of the log and every part of a node's turn was timed, and each node's backlog was sampled.
With disks in memory, no file operation took 8 ms, and the log never waited for a checkpoint.

| Pause | Cause |
|---|---|
| 470 ms, among many shorter ones | One standby ran 1 to 5 MB behind for seconds, during checkpoints and between them. Standbys are 68 to 87% busy at this rate, against 39 to 51% for a plain replica. Flow control did not slow the writers for one. |
| 400 to 1,000 ms, while the keys were loaded | One or two standbys fell up to 160 MB behind, for the same reason. |
| 4 ms and an election, once | The primary's turn took 4.0 ms, during its checkpoint. Why was not found. |
| 8 to 18 ms in each log, on the real disk | Most coincide with a step of freeing an old checkpoint or segment, which that disk discards. |

One voter on the real disk logged 570 MB/s through five checkpoints, with a worst wait of 7 ms, before there were turns.

With turns, one run of 60 s at 8 replicas, with disks in memory, held 1.5 million writes a second through 16 checkpoints. It **missed the target**:
`send_to_serve` was 112 / 69,000 µs, and 1.6% of reads were refused. The log never waited for a checkpoint, and the longest refusal, of 1.7 s, was again a
standby's. The one reader made only 370,000 of the million reads a second that were asked for. That run also had the change below. The remaining pauses were [traced later](long-pauses.md).

## Writing over the checkpoint before the last: not taken

Freeing is what slowed syncs on the shared disk, so I kept the replaced checkpoint and wrote the next over it, and kept more segments for reuse.
That also removes the code that frees in steps. It showed no gain. These are `disk_benchmark FOLDER 1000000 400 570MB` on the real disk, with turns only in the second column:

| Wait p99, and the worst, in ms | Freeing | Reusing |
|---|---|---|
| Two runs of 6 s, in turn | 3.0 and 6.5; 1.6 and 6.9 | 3.4 and 7.1; 2.4 and 5.8 |
| One run of 11 s, beside other work | 2.9 and 7.0 | 545 and 575, for no cause that I found |
| Five voters on one disk, 500,000 writes/s, beside other work: acknowledgements | 9.7 and 18 | 9.8 and 45 |

It might gain with a 12 GB table, where it was not run.

## A checkpoint as fast as the disk

On 30 million keys, a primary answered 1.91 million writes a second for 10 s but 1.23 over a minute, and waited for its checkpoint for 38% of that. The log may grow only as fast as the scan, and at these rates one scan follows another.
So 3 million `trading` writes need a checkpoint of 720 MB/s, and a disk of twice that.

One thread did everything in turn. In `disk_benchmark FOLDER 4000000 400 0`, on a Xeon, it computed for 27% of its time, which alone would give 1.5 GB/s. It waited for the disk for the rest:

| Its calls | Share of their time | Change | After, on an EPYC, for 4.4 GB of checkpoints |
|---|---|---|---|
| Writes of 512 KiB | 43% | `WriteBehind` makes them on another thread, and joins up to four if the disk lags. | 2.2 to 2.7 s left the scanning thread. |
| Two reads and a reservation for each write, which show that nobody has cut the file | 33% | It reserves an eighth of the stream ahead, up to 64 MiB, and never beyond the room that was held for it. | 2.7 to 3.4 s fell to under 0.4. |
| Freeing the last checkpoint | 24% | `Freer` does that on another thread. The scan waits only if freeing falls behind writing. | 0.3 to 0.4 s left the scanning thread. |

Flat out on the busy Xeon, the log then held 564 to 961 MB/s in six spans of 8 s, against 541 to 574 in three.

**My wrong guess was that this thread had set the 1.23 million.** On the quiet EPYC the change gained nothing flat out: 242, 264 and 327 MB/s, against 168, 216 and 506, in turns. Plain `dd` showed why.
That machine's disk takes 1.4 to 2.9 GB/s for a while, and then 540 to 570 MB/s. Half of that is 1.15 million writes a second, so the figure was the disk's floor. `PRIMARY_DISK` in `benchmarks/targets` now takes such a disk out of the measure.

At a steady 400 MB/s, within the disk's burst, the two are alike: the slowest 1% of records waited 1.7 to 4.1 ms, against 2.0 to 3.3. At 300 MB/s, just after the flat-out runs, two of three new runs stalled, for 0.5 and 1.4 s, and none of the old.
I take that for the same throttle, since it did not return in the three runs within the burst, but I did not prove it.

On a disk that is the limit, only fewer checkpoints help. A larger `storage.checkpoint_after` gives that, for more room and a longer start.

## What a write costs the disk

Under a lasting load one scan follows another, so the disk takes each byte of log twice. A `trading` write is 198 bytes in a flood, which makes 1.2 GB/s at 3 million a second.
The folder then holds two checkpoints and the log of two scans, or four tables. On a smaller disk the scan must outrun the log, and [it did not](bugs/K1700-scan-and-log-wait-for-each-other.md).
