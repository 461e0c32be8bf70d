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

**Not done.** A voter without a table still restarts itself when all five are up and none can lead. Reloading its table from its
own disk within one incarnation would remove that last case.
