# When a primary gives way

**Problem.** A primary with slow syncs, a lossy link, no path to the replicas or too large an MTU kept leading, since its
heartbeats arrived.

**Options.** Only the last was built. The others fell to reasoning, not to measurement.

| Option | Trouble |
|---|---|
| Thresholds on the primary's own progress | It cannot tell its own fault from overload, or from a fault that all share. The role would go round for ever. |
| Try another voter, and remember how each reign went | One number covers every cause. But a shared fault costs up to four handovers each time that the memory expires, and so does plain overload, which is when a handover hurts most. |
| Beacons from standbys only while someone complains | A primary that hears the complaint late starts late, and looks lossy. |
| Beacons from all voters, always | About 600 more broadcasts a second, beside 10,000 heartbeats. |

**Counting losses.** A window of 64 beacons with a margin of four would prefer one of two equal links in about 4% of windows at
5% loss, by the binomial sums. A cumulative sum with a threshold of 20 does so about once in a million losses. The unit test runs
an hour of equal loss at six rates with no preference. The price is time: about 3 s to a verdict at 10% loss, 1 s at 30%.

Timing beacons by the listener's clock miscounts after the listener's own stall. Each voter's beacons therefore keep time for
the other's, and a listener that is paused or deaf learns nothing.

**Disks** are compared with the third-fastest standby, because a write needs three syncs under any primary.

**Frame size** could not come from the nodes' own MTUs, since a switch may carry less than any host. Trial frames measure it.
Beacons are padded to 1,400 bytes, so a link that carries only small frames loses the role by the same rule as a lossy one.

## Trial commits

The three comparisons above each know one cause. Loss only into the primary, a slow link, and a primary that shares its core
all passed them, while replicas refused.

| Option | Trouble |
|---|---|
| Each voter reports how late its thread wakes, and how many beacons it hears | Two more causes, and a slow link is still unseen. |
| Hold writes for a while, and see whether the symptom stays | The only true test for overload, but a pause of 200 ms costs more than the handover that it would spare. |
| Excuse a primary whose writers are waiting | A primary with half a core looks just like that under its usual load. |
| Echo each beacon, and count those that two voters echo within the bound | Built. It costs each voter 400 small frames a second each way, beside the 40,000 confirmations that a primary receives. |

Two things went wrong on the way. A beacon that a stalled primary never sent counted as lost on its link, so a shortage of CPU
was blamed on the link, by a rule with no guard against load. Beacons now carry a count as well as a clock. And the first version
compared the primary only with standbys that it had just heard. At 90% inbound loss it seldom has three, so 5 of 2,500 seeds
kept a deaf primary. It now compares with their last beacons, and needs only the successor to be current.

With an hour of equal misses at five rates from 2% to 90%, the unit test sees no verdict. In the simulator, a role that starves
whoever holds it moves once.

Losses needed the same guards. After 60 of 64 replicas had been cut off for a second, the repairs crowded out the primary's
beacons, and the role moved five times in 2 s. A preference now lapses after 32 beacons without a loss, must last 120, and is
ignored by a primary whose predecessor is heard well again. That adds 1.2 s to the verdict on a lossy link.

Probes that do not reach the primary escape trial commits too, since the voters hear each other. The replica backs every standby
after 32 unanswered probes, and only standbys that hear it count it. It counts probes and not time, or replicas that wake from
a shared pause would all back a standby at once.

## A voter without a table

When no voter could lead for want of a table, one restarted itself, which cost its seat. So it had to wait for all five to be up,
and three or four such voters served nothing. It now loads its checkpoint and log in place. That blocks its thread, as a start
would. Loading on another thread would let it vote meanwhile, but the log could then be truncated under the reader, and this
state is rare.

## Refusals that `status` missed

The meter took the least of four 200 ms periods, so that one outage would not show. A replica that is paused for 50 ms in
every 250 has a clean period in most such windows. It now sums the last second and leaves out the longest outage.

A new primary also knew nothing of a replica that had been cut off before its election. The primary's beacon now lists the replicas that it hears, in what
was padding. Each voter remembers them for an hour, since nothing else says that a replica has been retired.
