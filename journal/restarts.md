# Restarts

## The problem

The table is in shared memory, yet 0.3.0 threw it away at every restart. A voter that had only its disk replayed its log on one
thread, at up to 130 ns a patch, which took 40 s at 30 million keys.

## Keeping the table

The writer's own state is small: the heap's page stacks, the newest hole of each class, and five totals. It could have moved into the shared
file, but then a crash would leave a table that looks usable. So a clean stop writes it to a note, which the next start removes before anything else.

Checking 12 GB at a start would take seconds, so the note holds the inode and ctime of the table and of each file in the folder, and any change means a reload.
The scrub covers a kept table as it does a running one. Safety does not rest on ctime: a voter resumes only if its folder names the same cluster and its log ends
at the same record as when it stopped. The price is that a warm start does not read the checkpoint, so it does not find silent damage there.

## Replaying on several threads

An earlier attempt handed each patch from one decoding thread to others, and gained nothing ([log-on-disk.md](log-on-disk.md)). Now each of eight threads decodes
its own part of a 4 MiB run of log. Patches of keys that the run neither puts nor removes are then made in parallel, by key, and all else in order on one thread.
A checkpoint's omitted records come in pieces too small for that, so the loader puts them off until the table has grown by a 1,024th.
Puts, removals and receipts stay serial, so a trading mix will gain less than pure patches. That was not measured.

## Figures

8 million keys (3.2 GiB), on a quiet 32-core machine, three runs each, with no writes during the restart. Times include the lab's commands.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| A replica, from `lab start` to serving after `lab stop` | 3,774, 3,281, 3,532 ms | 176, 153, 165 ms |
| A standby, the same | 2,191, 3,053, 2,563 ms | 221, 192, 224 ms |
| A standby's stop | 124, 146, 133 ms | 441, 386, 393 ms |
| A standby after a kill, from a log of puts | 2,090, 4,130, 2,706 ms | 4,076, 2,456, 2,552 ms |
| `disk_benchmark F 8000000 16 0 12s`: a 3.5 GB checkpoint and 7 GB of log | 10.3, 9.6, 12.5 s | 8.3, 7.1, 6.0 s |
| Reading those files with `dd iflag=direct` | 5.2, 3.9, 5.1 s | 5.3, 5.8, 6.8 s |

So recovery took 1.56, 1.22 and 0.88 times the reading, against 2.0 to 2.5 before. `dd` also reads segments that recovery skips, which flatters both. The gain includes
that of the faster table, and the two were not measured apart. After the
log's ring moved to huge pages it took 90 to 110 ms, against 107 to 122 for 0.3.0 (3 million keys, from SIGTERM to the exit).

## Tracing a restart

On an EPYC of family 26, with `strace` and then with timestamps in the code.

**A standby's stop was slow because of its log in memory.** That ring is up to 1 GiB of shared memory, which most systems give small pages. Unmapping
it took 260 ms and freeing it 305. `MADV_COLLAPSE` gives huge pages whatever the system's setting. In a test program, taking 1 GiB went from 1,197 to
128 ms, and freeing it from 531 to 12. Each call first waits for every core, so the steps are 32 MiB.

A standby's stop and start at 30 million keys then took these ms, under 500,000 `trading` writes a second:

| Step | ms | Since then |
|---|---|---|
| Stopping, mostly the kernel's grace periods as the packet socket closes | 106 | |
| Opening the link, the same | 51 | |
| Surveying 200 segments, and searching three spares and the rest of the last segment for damage | 193 | The search is skipped if the log ends where the clean stop left it. |
| Mapping the table, and reserving the sequencer's memory | 45 | |
| Fetching and applying what it missed | 240 to 280 | It shrinks with the steps above. |

**Recovery from the log was bound by its reader.** A log of 13 GB of puts took 10.6 s where `dd` took 5.0, and one of 19 GB with patches 14.5 s against 7.8.
Both are 1.3 GB/s, whatever the records: one thread read a megabyte, checked it and copied it, and the disk idled meanwhile. Three threads now take the segments
in turn. **That has shown no gain yet.** The one run since took 12.9 s for 13 GB against 5.3 for `dd`, on a noisier host. Puts are still applied on one thread, at
up to 300 ns each, which may be the limit now.

Under load, a voter that comes back from its disk must also fetch and apply all that was written meanwhile, on its one thread. That is not part of these ratios.

A standby with 30 million keys, in a lab of four running voters, two of which kept their logs in memory. `tidecast bench --workload trading --writes 500000 --event restart`
times from the request to stop until it serves. The crash was timed without load, until the new process answered. Times are in ms.

| Commit | Refused between events | Stop and start (target 500) | After a kill (target 1.3 times `dd`, and 20 s) | `dd iflag=direct` |
|---|---|---|---|---|
| 5dc1909 | 0.3% | 666, 559, 798 | 12,312 | 5,215 |
| 8ca071c | 0.03% | 759, 727, 672 | 10,600 | 5,012 |
| 9e59f5b, with the shorter survey and three readers | 0.8% | 1,102, 663, 1,206, 1,143 | 12,850 | 5,296 |

Only the 20 s is met, and none of these folders had a checkpoint. A plain replica with 1 million keys served after 373, 425 and 187 ms, at 550,000 writes a second.
