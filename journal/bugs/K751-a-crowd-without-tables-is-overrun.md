# K751: replicas that needed snapshots refused for the whole of an overload

Status: fixed.

## Found by

An attempt to break the fix of [K22](K22-behind-until-overload-ends.md), which paused two replicas in place of one.

## How it showed

Four plain replicas had links of 10 MB/s, and writers offered several times that. Two were paused for 2 s. All four then refused reads until the writers stopped 20 s later, in 11 labs of 11.
In the simulator, the same followed a restart of all four. Both break the promise that overload slows writers, and not readers.

## Cause

During the pause the other two are only a few, so the writers rightly pass them over. They fall out of the log, and so do the paused ones.
A follower measured and reported its link only while it had a table, as in 0.6.0. So the primary never learnt that many links were full, and the broadcast left no room for any snapshot.

## Fix

A plain replica goes on measuring its link while it has no table. If that link is full, it reports as any replica does that is far behind, and the primary's rules are unchanged. Time spent on loading counts as work, so that a busy replica does not take its link for full.
It also goes on reporting its backlog as one of a crowd, since the pace covers repairs and not snapshots.

That left the overrun during the pause, which a later change ends. A silent replica has not said that its link is wider, so `flow::Absence` stands in for those that stop while links are full, for up to 3,000 times `staleness`.
It does so only if they are many, or if too few are left to set the pace. Writers keep the pace that they had, and the replicas miss only what their links carry in that time.

## Test

Both cases of `CrowdBehindNarrowLinks` fail without the fix, and pass on seeds 1 to 16.
`ThreePausedBehindNarrowLinks.ReturnFromAnOverloadAsSoonAsOneDoes` fails without the second change: they served after 8.5 s, where one does within 6.

## Cost

Replicas that die behind full links keep writers at those links' rate for up to 3 s. The second change was timed only in the simulator. With the first alone, writers waited for such a crowd. In the lab, the replica that was watched served 13 to 16 s after the pause, in three runs. A single paused replica takes about 5 s.

In the simulator all four usually serve within 5 s. But one that is 70 MB behind may fetch the log where a snapshot would be quicker, and was then still behind after 14 s, while writers had a third of a link.

## Tries and wrong guesses

The first version used the table's speed, which a restarted replica does not know. It also dropped unwanted reports after the monitor had counted them as sent, which by reading would have held back those of the backlog.

Reporting the backlog in a crowd gained nothing in the lab, where the times were 10 to 18 s without it. It stays, because such a crowd could get room before it counted as one.

Voters were left as they are. Three that have no table commit nothing, and fewer are passed over.

The first fix had a floor. While three of four replicas were paused, nothing held the writers back, and they wrote 62 MB in 2 s. A link of 10 MB/s needs 6.2 s for that log, or the table's size over its rate for a snapshot.

[A snapshot for a crowd that lacks more than its table](../../experiments/snapshots-for-a-crowd.patch) passes the marked test, and the other crowds' scenarios. It was not taken, since the simulated table holds one key, which makes any snapshot free.
A table of the brief's size would never meet its condition, and [in a lab](../returning-replica.md#what-was-tried) the same rule took 16.8 s against 2.8. It is now used only behind a full link, for a gap that the primary no longer holds: see [crowds and loads](../crowds-and-loads.md).
