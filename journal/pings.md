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
