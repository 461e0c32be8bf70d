# Making an election too cheap to fear

**Problem.** After a kill, reads returned in 19 ms and writes in 22, where a fixed wait had reached 5.5 and 7.1. The
[learned wait](fail-over.md) existed only because a needless election gave clients `UNKNOWN`, and it did not prevent those: 12 stalls of 8 ms caused 12.

## Exact answers

The deposed primary keeps the log position at which each unsettled batch was decided. Once a later opening is acknowledged, the prefix that
the two histories share decides them all. Other designs fell to argument, and were not built:

| Design | Why not |
|---|---|
| Compare sequence numbers | The next primary uses the lost numbers again. |
| Decide at the first welcome | That primary may die before its opening is synced, and a standby that holds the write may be next. The model finds this (`answer_when_open`), and it is a planted bug. |
| Compare the batch's end | A failed guard logs nothing, so its end is in the history even if it was decided after the election, from stale state. Its start is kept only if something was logged after it. |
| Wait for the opening in its own log | After a long freeze that takes a catch-up. The welcome and one frame's marks say the same. |

A committed write that a power cut discards stays `UNKNOWN`, since a reader may have seen it. So do the writes of a primary whose table is damaged.

In 600 seeds of the simulator, 8,084 writes got their outcome from a deposed primary, 6,444 were refused and 10,273 stayed unknown, since most faults there outlast its wait.
In the lab, 151 elections under `trading` left no primary without an answer. This gains no time by itself. It is what allows the fixed wait.

## The unsynced log

A bound on the age of the oldest unsynced write looked right. But a primary admits at its highest rate until that age is reached, so it too is a bound in
bytes, and it would also throttle a disk that is only far away. So the bound is in bytes: what 1 GB/s writes during the wait. It follows the two standbys that
an acknowledgement needs, and not the primary's own disk, which no opening waits for. It was 64 MiB, and is 4 MiB with the short wait.

**Its gain was not measured.** Every run below has its disks in memory, where there is no backlog. The price is that a stall of three standbys' disks now holds up
writes after 14 ms at 1.5 million a second, where replicas used to go on seeing them.

## Figures

16 replicas, `trading` on 100,000 keys, disks in memory, checkpoints running, on a shared 32-core virtual machine that refused 1 to 12% of reads between events.
One run each. Times are the median and the worst, in ms. The targets are 10 and 25 for reads, and 12 for writes.

| Writes a second | Event, tries | Reads | The library's writes | Refused between events |
|---|---|---|---|---|
| 750,000 | `freeze`, 20 | 7.8, 19.9 | 10.4, 41.5 | 1.7% |
| | `freeze`, 20, with the library's shorter pauses | 7.5, 108 | 10.6, 15.3 | 3.1% |
| | `isolate`, 20 | 12.4, 38.5 | 12.7, 28.5 | 0.8% |
| 1.5 million | `freeze`, 20, of which 1.34 million were held | 10.4, 3,956 | 10.6, 119 | 12% |
| | `isolate`, 20 | 11.1, 55 | 19.0, 42 | 8% |
| | `kill`, 10 | 66, 257 | 15.4, 194 | 9% |

**The targets at 1.5 million are missed, and the election is not where the time goes.** The voters' logs time 102 elections:

| From the primary's last frame | Least | Median | 90th percentile | Worst |
|---|---|---|---|---|
| Until a candidate asks for votes | 4.0 | 4.1 | 4.2 | 6.1 |
| Then until it is elected | 0.3 | 0.5 | 0.7 to 1.0 | 2.6 |
| Then until its epoch is open | 0.3 | 0.5 | 1.8 | 12.1 |
| In all | 4.7 | 5.2 | 6.9 to 7.5 | 16.7 |

The figure for reads is the longest refusal of the slowest of 16 replicas. At 1.5 million, one replica refused in up to 400 episodes a second between events, so the likely
cause is that it has no time to spare for the writes that piled up. That was not traced further. `isolate` also counts the two calls that make the cut.

**Stalls of 8 ms, once a second,** at 750,000: each caused one election, and cost the other voters 4.0 to 4.3 ms of refusals and the stalled one 8 to 9. Over all replicas, the
refusals rose from about 5 ms a second to 14 to 28, with one replica of the 16 at 90 to 250. That one was not traced either. No run had a handover by the judge.

**The libraries** asked their witness every eighth of the silence, and read its answer one pause later: up to 1.3 ms at this wait. With a 32nd, their writes follow the reads by a median of
1.8 ms, against 2.3. That is one noisy run each. The pause between tries at finding a primary now starts at 250 µs and not 2 ms, which was not timed apart.

## The wait

With the wait at 25 ms, a standby logged each silence of over 1 ms for 15 s at 750,000 writes a second. There were 28, and the longest was 12 ms. A silence costs its length less the
staleness bound. One that outlasts the wait costs the wait plus 0.1 ms instead, by the medians above, and so does a kill. Scaled to ten minutes with two kills:

| Wait, ms | 2 | 3 | 4 | 6 | 8 | 25 |
|---|---|---|---|---|---|---|
| Needless elections | 560 | 400 | 240 | 40 | 40 | 0 |
| Refused, s | 1.42 | 1.71 | 1.87 | 1.82 | 1.90 | 2.06 |

The host's stalls are nearly all of that, and the kills 4 to 50 ms. The sum favours 2 ms, but it leaves out the election's tail, the writers' reconnection and the deposed node's recovery. If those cost over
1.4 ms an election, 4 ms beats 2, and the tail and the reconnection each come near that. They would favour 6 ms in turn, which leaves too little of the target of 10. So the wait stays at 4 ms.
Another standby saw half as many silences, and a second record, in which the primary seems to have shared its core, had 976 of over 4 ms in 25 s. So this choice is weakly founded.
`ELECTION=25ms benchmarks/targets two-kills` takes the real figure, and 37.5ms gives a wait of 6.

## The pace after an election

Stalls of 8 ms cost 30 ms of refusals. A trace made every node log its backlog, and the primary its pace, every 2 ms after an election, in a lab of 16 replicas.
Most plain replicas served again after 5 ms, and then refused until 30 to 90 ms. The new primary's pace began at up to 4,000,000 MB/s, and took 20 ms to fall to the real 200.
Each epoch gives a follower a new `Monitor`, which took the whole log so far for the work of its first turn. It is now told where each turn began.

The other suspects were cleared. The deposed primary followed within 1 ms of waking, its undo included. The pace is still forgotten, but is back with the first busy reports.
`all_serving_ms` counts only a node's longest refusal, which hid the second one. So these events now also report `most_refusing_ms`, and the benchmark sends a stall's
signals itself, since the lab's came up to 14 ms late.

Times are the median and the worst of 20 stalls, in ms. The rows before the fix have 10, and their sums are read from the traces of the first six to eight.

| | Offered, and held | All serve | The worst node's refusals in all | The same between stalls |
|---|---|---|---|---|
| Before | 1.5 and 1.12 million | 10.9, 38 | 19 to 67 | |
| After | 1.5 and 1.03 million | 9.3, 333 | 14.8, 334 | 5.6, 370 |
| After | 1 million | 9.8, 12.1 | 10.2, 37 | 1.9, 15 |
| Before | 750,000 | 9.5, 11.0 | 11 to 19 | |
| After | 750,000 | 9.5, 11.4 | 9.2, 13.3 | 0, 6.6 |
| After, on a busy host | 750,000 | 10.7, 659 | 23, 659 | 10.7, 443 |

So the target of 12 is met at the median for rates that are held, and missed at worst and under saturation. The 333 is one standby that was refusing before the stall began.

## Kills

Twenty kills looked like a hang, and are only slow. Each try waits for the killed voter, which takes 1 to 4 s to start, and 2 to 13 s more to apply up to 950 MB that it missed
while the cluster is saturated. Before the fix, all served after 42 to 80 ms at 1.5 million, in four tries. After it, five tries took 5.3 to 5.5 ms.
**The figure for twenty kills on a quiet host is still missing.** On a busy one, the group had not ended after 480 s at 1.5 million. At 750,000, with 3 to 5% of reads refused between events,
all served after 9.0 and 21 ms (freeze), 10 and 171 (isolate), and 61 and 177 (kill). A library's writes after a kill took 7 to 9 ms at the median of two runs, but 31 to 49 at worst in three quiet ones. The likely cause is the lab's. In a profile, the killed
process's last thread spent 16 to 25 ms freeing its memory, on a background core that all five voters share, or on their shared log core. That would hold up acknowledgements and no read.

## Runs that an election ended

The benchmark left a silent primary as soon as a witness named its successor. Without `ONCE` it could not send its writes again, so it ended. It now waits for the deposed primary's answer,
and a `fields` run on the real disk outlasted 25 elections with no `UNKNOWN`. Its last write, `FORGET`, could also meet an election, and is now sent again.
One `UNKNOWN` was seen, on a host that withheld a third of the processor time. The likely cause is that no epoch opened within the 75 ms for which a deposed primary waits.

## Two waits, measured

Each row is one run of `two-kills`, in this order. The judge handed over in none.

| Wait, ms | Writes held | Seconds | The host | The average node refused, ms | Needless elections |
|---|---|---|---|---|---|
| 4 | 750,000 | 323 | Busy | 11,395 | 26 |
| 8 | 750,000 | 310 | Slightly busy | 657 | 0 |
| 8 | 750,000 | 306 | Quiet | 44 | 0 |
| 4 | 750,000 | 306 | Quiet | 36 | 0 |
| 4 | 1.46 million | 118 | Quiet | 251 | 0 |
| 8 | 1.41 million | 113 | Quiet | 278 | 0 |

The wait stays at 4 ms. On a quiet host it saves 4 ms a kill and causes no election. The first two rows compare hosts and not waits: at 5 to 10 ms each, 26 elections are about 2% of that run's refusals.

## What other seeds found

The directed scenarios had run with one seed. Thirty found three faults of the product:

- A refusal named no primary after a stall, because the frames that brought the news were dated before it.
- Standbys that had given their own damaged tables up still counted as disagreeing, and condemned the primary's sound one.
- A voter without a table began to reload, and so stopped voting, the moment that a majority came back. It now leaves them four timeouts to elect.

Four more scenarios set their scene by luck: they assumed that a scrub had found some damage, that no sync was slow, or that all frames fitted one turn.

**A node that lost 89% of its frames loaded one snapshot after another** (seed 104237 at 6b84d58). A transfer of the log ends when the known gap is closed, and used up the naming of its donor.
The node fell behind again at once, and waited about 14 ms for a welcome to get through, by when the log was gone. A donor that served well now stays named, and the seed passes with one snapshot.
With a log that is kept for only about a millisecond, such a node still reloads now and then.

## The tails

These runs have the trace and the set-up of [repairs-and-the-pace.md](repairs-and-the-pace.md). Times are the median and the worst, in ms.

**Stalls.** Every try that cost a node over 12 ms had made node 2 or node 4 primary. The lab's switch had two workers for the voters, so one of them then fed three standbys, and fell behind while the waiting writes arrived.
With three workers, none feeds more than two, and `benchmarks/targets` now asks for three when it strikes a primary.

| Workers | Writes held, of 1.5 million | Event, tries | All serve | The worst node's refusals in all | The library's writes |
|---|---|---|---|---|---|
| Two | 1.36 | `stall`, 20 | 9.9, 13.5 | 9.4, 28.3 | 7.2, 19.9 |
| Three | 1.38 | `stall`, 20 | 9.4, 10.6 | 8.5, 9.7 | 8.1, 19.0 |
| Three | 1.30 | `freeze`, 20 | 7.0, 495 | 6.8, 428 | 8.3, 16.1 |
| Three | 1.33 | `isolate`, 20 | 8.7, 535 | 11.5, 537 | 24.5, 545 |
| Three | 0.75, as offered | `kill`, 5 | 11.1, 12.2 | 9.3, 10.9 | 13.7, 13.8 |

The 495 is the first try, before which the standbys were already refusing. The next worst is 9.4.

**Kills.** The library's 27 to 45 ms were probably no outages. A killed process takes over 100 ms to go, and the benchmark took the longest pause in that time. In one traced try, writes were back after 11.8 ms,
and a later write that queued from 33 to 42 ms came within 1 ms of being reported. Only pauses that begin before the nodes serve again count now.

What remains is real. In 3 of 24 kills, the opening waited 5 to 7 ms for the voters' logs, which share a core in the lab. Moving the dying process to its own core was tried: the opening
waited 4 to 7 ms in 4 of 15 kills. So the guess that its last thread takes the logs' core is not borne out, and the cause is not known.

**Two slow disks hold up an election.** Two tries of `isolate` had no primary for 343 and 535 ms, and their writes got `UNKNOWN`. In both, two of the four standbys had 90 to 190 MB of log unsynced, since starved checkpoints were holding their logs back.
The bound on the unsynced log follows only the two standbys that an acknowledgement needs, but an election needs three, and a voter does not vote while it syncs. **This is not mended.** Three designs were considered, and none was built:

| Design | Its price |
|---|---|
| Bound the third standby's log too | A second slow disk would slow every write. |
| Lift a checkpoint's limit on the log while there is no primary | It still has 100 MB or more to write first. |
| Let a voter vote ahead of its log | It needs a new argument for safety, and a change to the model. |

That run's other tries were slow for the library too. The lab took 5 to 34 ms to make each cut, which counts, but writes also began up to 28 ms after the opening. That was not traced in that lab, whose background cores were starved. With time to spare (8 replicas on 32 cores, 1 million writes/s, 12 tries),
every opening followed its election within 3.5 ms, reads were back after 7.6 and 10.5 ms, and the library's writes after 10.0 and 12.8. One of those tries was counted as 1.6 ms, since the old primary acknowledged
a write after the cut. The benchmark now looks for the pause up to the moment that the nodes serve again, whatever the event.

**Needless elections** at 52 replicas came when the primary's thread did not run, for 4.7 and 11 ms in the two that were traced. It has a core of its own, so the likely cause is the host, which in one run also stopped many cores at once for 3 ms, at multiples of 100 ms.
Others come while a lab starts and its nodes fill their tables on every core. They do no harm, except that node 0 may then not be primary.
