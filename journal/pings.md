# Pings, and reads that wait for one

**Problem.** A bound on the primary's clock lived for three probes, or 0.3 s. A replica whose clock was held, and whose frames became as late, served old reads for that long ([K3](bugs/K3-another-or-a-held-clock.md)).
Only a round trip shows such a hold, so a shorter window takes more round trips.

A probe carries a whole report and brings the primary's history, and many timers follow its period. So the extra round trips are pings, of 40 bytes each way.
A bound is still kept for 0.3 s to check stamps against, since drift shows only over time. But it proves no time later than its reach.

**Periods tried,** in the simulator, with 60 plain replicas. The shares are of reads refused.

| Period, and reach | Window | A primary at 52 µs a frame (limit 2%) | Half of all frames lost (limit 1%) |
|---|---|---|---|
| A quarter of a heartbeat for each replica, and three periods | 5.5 ms | 11.4% | 1.4 to 1.9% |
| A heartbeat for each, and two periods and `staleness`. Repeats come sooner under loss. | 14 ms | 2.8% | Passed |
| The same, with three periods | 20 ms | 2.7% | Not run |
| 1.5 heartbeats for each | 20 ms | Passed three seeds | Not run |
| **Two heartbeats for each** | 26 ms | Passed three seeds | Passed |

The period is never under `staleness`, so a small cluster's window is 4 ms. The third row tested a wrong guess, that the slow primary's replicas had too few bounds to choose from. It was the pings' own load.
The last row was chosen for its margin.

Answering all pings in one broadcast was not built. It would save the primary's sends, but the limit above is in what it receives.

Standbys ping four times as often in a crowd. Without that, one that lost 80% of its frames refused 8.8% of reads. Repeating each ping whose bound was loose was tried for the refusals of an overload, and changed none of them.

## Reads that wait

No expiry helps the reads that begin just after a hold. With `timers.confirm_reads`, each waits for a ping that left after it began. Local readers cannot ask for one, so the node pings at every heartbeat.

In a sleeping lab on three shared cores, with a heartbeat of 2 ms and no writes, 400 reads through a replica's port took 29 µs as a median. With the setting they took 6,193 µs, or three heartbeats.
That would be 300 µs with the default timers, which were not measured. Nor were local reads, or a cluster under load.

A reply could not show a write within 50 µs then, and 64 replicas would send 640,000 pings a second or more. So it is off by default.
On the primary it needs no ping. In a sleeping lab on four busy cores, with a heartbeat of 2 ms and no writes, 300 reads through the primary's port took 31 µs as a median, and 3,033 µs with the setting. None was refused.
That is a heartbeat and a half, or 150 µs with the default timers, which a writer that reads first would pay for each write. [K3](bugs/K3-another-or-a-held-clock.md#what-is-left) says where it could be the default.

The simulator turns it on in an eighth of its runs, and checks each follower's confirmations against the true time, with no excuse for a clock's fault. The case of `test_clocks.py` that is expected to fail passes with it.
