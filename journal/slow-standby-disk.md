# A standby whose disk cannot keep up

**Problem.** A voter's ring kept every record until it was synced, within `retransmit_buffer`. With syncs of 1 s the log takes 2 MiB
a second, so under 50 MB/s the 32 MiB filled in under a second. The standby then took no frames and refused every read. Its window was
also shut for as long as the disk took over a truncation.

**Options.** Only the chosen one was built, so the others were judged by argument, not by measurement.

| Option | Verdict |
|---|---|
| Let the log's thread read from the ring's whole history, up to 1 GiB | Kept. A stall of 20 s at 50 MB/s then costs nothing. Alone, it only puts the refusals off. |
| Stop logging, and come back by a snapshot from a peer | Loading refuses reads, and goes at the slow disk's pace. |
| Stop logging, and make the folder again as after a deletion | That starts the new log before its checkpoint. A crash in between loses what the voter confirmed. |
| Stop logging, take a checkpoint that carries its own records, and install it as a peer's is | Chosen. One rename moves from the old log to the new. |

**Why it is safe.**

- The folder is untouched until the rename, and the new checkpoint ends no earlier than anything confirmed as synced. So a crash at any step
  leaves what an ordinary crash leaves.
- The voter votes by the end of its log in memory, which covers all that it confirmed as received.
- It needs no new joining record. That record exists because a restarted voter has forgotten what it confirmed, and this one has not. Asking
  for one would also need a primary, while the paused voter may hold the longest log and so be the only one that can be elected.
- It neither confirms nor stands until the checkpoint is in place. Taking that needs no primary.
- A primary leaves at most half of `retransmit_buffer` unacknowledged, and a pause needs a larger lag than that. So the two standbys that
  acknowledgements wait for never pause, and a cluster whose disks are all slow only slows its writers.

**The one dead end.** A paused voter that also loses its table has no state to checkpoint, and none on disk that matches its log. A primary
gives it a snapshot. If there is none and a majority has elected nobody, it exits, and starts again from its folder as an unjoined voter.

With two voters down that always happened, and writes then waited for all five. The voter refused every trial vote as if it were syncing, it voted by records that it had
never confirmed, and it wanted a snapshot that held them. Now it remembers where its log ended at the pause, which is the most that it can have confirmed. Without a table it votes by
that, and needs no more of a snapshot. It does not resume while a snapshot loads, or it could confirm more than the snapshot holds. That takes a race between threads, and no test reaches it.

It still exits if no primary can apply that much without it, as when the old primary dies within a round trip of the pause. The simulator passed 7,000 runs with
small rings, hung disks and damaged tables. In 300 of them, paused voters asked for 61 snapshots, and one exited.

**Since 0.5.1 it exits only once all five voters are up.** A start costs it its seat, so it can help no election but one by all five. Until then it waits and refuses, and a
primary that returns gives it a snapshot. It cannot wait for ever. If the two that hold its last writes have restarted, it and the other two are three joined voters.
That rules out an election by all five, and it cannot vote for the other two. The same rule now spares a voter that has lost its files and its table.

**The ring is handed over by a lock.** The log's thread holds a mutex while it copies a batch, and a command that drops records takes it once.
So the node reuses the ring at once, where it used to wait for the command to be durable.

**Measured.** A lab of five voters with a bound of 100 ms and `memory` of 256 MiB, on a busy 32-core host. One standby's syncs took 1 s, and one
client wrote 32 to 33 MB/s for 10 s, reading from that standby after each megabyte. One run each:

| | Reads served | Pauses |
|---|---|---|
| 0.4.0 | 36 of 330 | |
| With the pause | 319 of 319 | 2, and it resumed from both |

**Two races, found in review.** Both came from taking records while a truncation waits for the disk, and both now have a test.

- After a second truncation, the records between the two were not written until more arrived. If none did, the voter could neither confirm nor stand.
- The checkpoint of a remade folder waits for no acknowledgement, so it could be published over the records that were about to be cut. The folder was then
  one that no start accepts. Now no checkpoint is published while a truncation or an install is due.
