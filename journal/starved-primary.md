# NACKs that kept a primary overloaded

## The problem

On two cores, the lab test of 64 replicas on a bad network failed about one run in eight. Most replicas had turned to donors, so the donors were suspected first.

The primary's counters said otherwise. Its thread was always ready to run and got 3% of a core, as each of the other 64 nodes did. Its receive ring was full, and it
dropped about 1,000 frames a second. Each turn read 32 frames, mostly NACKs, and sent two to four repairs. Confirmations waited in the same ring, so even the primary refused reads.
Gaps then stood for `transfer_idle`, which is what sent the replicas to donors.

## In the simulator

`StarvedPrimary` has 65 nodes that lose a tenth of all frames, and a primary that needs about half its time to read what they send. With the lab's timers it got 590 NACKs a second, and every node served.
After three seconds at a third of its speed, or of frames that were a second late, it got 1,700 to 2,100 a second for as long as it was watched, and no node served. A replica repeats
its NACK after `repair_retry`, and sends one for each new gap, so a long round trip made more NACKs than the primary could read.

## Options

Each cell is the share of nodes that refused, three to five seconds after the primary had its speed back, in one run. The columns are its cost for a frame, with the lab's timers.

| Design | 350 µs | 500 µs |
|---|---|---|
| 0.5.0 | 100% | 100% |
| Up to 32 repairs in a turn | 100% | 100% |
| NACKs spaced by half the first gap's wait | 0% | 81% |
| The same, with 32 repairs in a turn | 100% | 100% |
| NACKs spaced by that wait or the last repair's, whichever is longer | 0% | 35% |
| NACKs spaced by the primary's delay, with 32 repairs in a turn | 0% | 99% |
| **The same, with twice that delay** | 0% | 55% |

A replica's own waits cannot tell a late primary from lost repairs. Spacing by them made 4.9% of nodes refuse under 30% loss, where 3.8% had. Under 60% loss it sent replicas to donors, which a lab test forbids.
But every frame already carries its own stamp and the newest that two standbys have confirmed. Those confirmations wait in the same ring as the NACKs, so the difference is the primary's delay, whatever
the replica itself loses. Standbys are not held back, since commits wait for them. At 500 µs the primary is near its limit with no backlog at all, and no design recovered reliably.

In the lab, spacing alone still let one run of four start 103 transfers, because the primary sent so few repairs in each turn. So the limit of four repairs in a turn is gone too,
and the budget of slots bounds a turn instead. Saving up 32 slots at all times made writes later after a burst at every node, and drew 9 to 11 NACKs where the test allows 8.
So an idle primary saves up 8, as before, and more only while repairs wait.

Larger turns also showed that nodes took turns by the time of their last repair, which is the same for a whole turn. They now go by a count.

## In the lab

The bad-network test ran in up to fourteen labs at once, each on its own two cores, which is slower than one lab alone. All 12 runs of the final code passed, in 35 to 70 s, with at most 10 transfers.
Of seven runs of 0.5.0, three had not ended after 50 to 80 s, and had started about 300 to 400 transfers. The primary still gets no more of a core than any replica, so that test stays close to what two cores can do.
