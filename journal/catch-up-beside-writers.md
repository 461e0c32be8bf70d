# Catching up without slowing the writers

## The problem

The brief says that a catch-up must not slow the others. [K995](bugs/K995-catch-up-slows-others.md) was known for overloads. A grid of simulated pauses showed that writers also waited with half of the capacity to spare, and that healthy replicas refused reads.

All figures are from the simulator, on seed 1. In the first table, 12 plain replicas are offered 50 MB/s under the default timers. The load is a share of their nominal capacity, of which frames take a few percent.

| Load | Paused | Writes fell behind by, ms | All served after, ms |
|---|---|---|---|
| 25% | 3, for 300 ms | 11, now 0.2 | 110, now 113 |
| 56% | 1, for 300 ms | 0, as now | 446, as now |
| 56% | 3, for 300 ms | 37, now 0.2 | 376, now 418 |
| 80% | 1, for 20 ms | 11, now 0.1 | 40, now 84 |
| 80% | 1, for 300 ms | 33, now 0.1 | 1,285, now 1,439 |
| 80% | 3, for 300 ms | 220, now 0.1 | 439, now 1,432 |
| 80% | 12, for 300 ms | 239, now 0.2 | 381, now 1,471 |
| 91% | 3, for 300 ms | 281, now 273 | 468, now 515 |

In an overload, writers keep 75 to 90% of their rate while one replica returns, and about half for a crowd, as before.

In the second, four replicas have links of 10 MB/s, and three are paused for 2 s.

| Load, of a link | Writers got | The fourth refused | All served after, s |
|---|---|---|---|
| 20% | 21%, now 20% | 60%, now none | 0.5, as now |
| 40% | 26%, now 40% | 78%, now none | 0.9, now 1.3 |
| 60% | 19%, now 60% | 85%, now none | 1.3, now 3.2 |
| 80% | 16%, now 51% | 89%, now 17% | 1.7, now 5.1 |

## What must give

Let a replica take at most C bytes of log a second, by its core or its link, and let the log grow by W(t). It serves only once it has taken all but a millisecond of the log. So after missing M bytes, it serves at time T only if

    M + (the bytes written until T) ≤ C × T

A snapshot replaces M by the table's size, but the writes meanwhile must still be applied. So for W < C nothing need give, and it serves after `M / (C − W)`. For W ≥ C there is no such T: either the replica refuses for as long as the load lasts, or writers give up at least M bytes.
No protocol avoids that. A second network only raises C, and only where the link is the limit.

Holding the pace a fixed share below capacity at all times would hide the cost, since no rate would change during a catch-up. But writers would then pay it always, and never get more than they do now. So writers give way only when there is a backlog and they leave it no room.

## The design

| Change | Its own gain |
|---|---|
| A follower that was paused or far behind reports that it is returning, until it serves on time. Outside an overload it holds the pace to nine tenths of its capacity, and not two thirds. | The rows for one replica. |
| A crowd's repairs have a budget of their own, and waiting for it makes no overload. | The rows for 3 and 12. |
| That budget starts low, rises, and keeps to what writers leave of full links (`flow::Relief`). | Behind narrow links, the fourth replica's refusals. Writes still fell behind by 130 to 190 ms. |
| It applies until the crowd has returned, and not only while it is far behind. | Those 130 to 190 ms, which were the last 2 MiB. |
| One of a crowd keeps its transfer until it is well inside the primary's buffer. | See below. |

Behind a link that has been full, the least share stays two thirds, since a link's figure rises past what it carries. That margin and the tenth are what is left to win.

## Tries and wrong guesses

| Try | Result |
|---|---|
| Writers go on, and nothing else changes for a crowd at the very start of the primary's buffer | 60 replicas stayed 4.2 MB behind for 300 ms, and then took snapshots. Each gave up its transfer as soon as the primary held its gap, and the primary dropped that before the NACK came. Stopped writers had hidden this. |
| The flag ends with the first report that is not late | The first report after a pause often has no wait yet, so 2 seeds of 8 still slowed writers. |
| Repairs share the pace again while a healthy follower is late | A passing lateness at 80% load began an overload in 5 seeds of 8. |
| The same, only for an urgent wait | It changed nothing in 21 runs, and was removed. |

The last two were meant for a primary that is short of time. With frames that cost 6 to 9 µs each and little room, the others refuse up to 1.7% of reads while a crowd returns, where they refused up to 1.4%. That was measured before `Relief`.

By reading, parity would have overdrawn the new budget for good, since it waits for no budget. It is left out of it, and `Crowd.ParityStarvesNoRepair` holds that.
