# How repairs share the pace

**Problem.** After 200 frames were lost at all plain replicas, the last served again in 15 ms, against a target of 5. After a cut of 1 s they took 3.6 s, against 3,
and 800 MB were sent again for a gap of 520. Between bursts, 8 to 12% of reads were refused for no known reason.

`experiments/recovery-trace.patch` makes every node record its positions, its pace and where its time went, every 0.4 to 2 ms. All runs used 28 cores of a shared 32-core virtual machine,
with disks in memory. On 28 cores, 52 replicas are seated as 64 are on 32, and 12 as 16. A core's speed changes by up to twofold from one second to the next. Times are in ms.

## A burst at the plain replicas

The time went neither to the hold-off nor to applying. The gap was seen after 0.4 ms, and its repair then took 13, **at 70% of a pace of 50 MB/s**. That pace is what the slowest core
takes in small frames while it stays fresh. A typical core was about 40% busy during the repair, and applied the rest at 110 MB/s once it had it.

A replica that lacks committed bytes refuses until it has them all, so spreading them keeps nobody fresh. Such a repair may now run 256 heartbeats ahead of the pace, and writers wait for as long.

| Design | All serve: median, worst | The median replica has every byte | It serves |
|---|---|---|---|
| Within the pace, 7 tries | 16.7, 24.5 | 7 to 14, in another lab | 10 to 17 |
| **Ahead of it**, 7 tries in the same lab | 9.9, 11.5 | 3.0 to 4.6 | 4.0 to 6.6 |
| The final code, 12 tries | 10.6, 36.8 | 1.8 to 3.9 | 4.5 to 8.8 |
| The same on a busy host, 10 tries | 13.0, 24.9 | 1.9 to 4.8 | 4.1 to 14.5 |
| The same with 9 replicas, each on a core of its own, 12 tries | 1.3, 1.6 | | |

Each burst was sent again once, in about 50 full frames. The longest pause in acknowledgements rose from a median of 4 ms to 5 or 6.

**The target is missed where three replicas share a core, and that is the floor there.** Each core is now full from the first repair until it serves. A burst is 350 to 700 KB, which costs a typical replica 1.1 to 1.9 ms
and the slowest 2.1 to 4.3. Three of the slowest make 6 to 13 ms, and the switch shares their core too. So the earlier estimate of 11 was about right, though the time was not then spent that way.
With 9 replicas, frames are closer, so a burst is half as large.

Two limits on that lead were needed:

- Repairs that a commit waits for keep to the pace. Replicas serve while those arrive, and would refuse if the commits came all at once.
- A crowd's long repair gets no lead. With one, writes stopped for 230 ms, since they paid 23 ms back out of a tenth of the pace. Without it, the longest pause is 11 to 50 ms.

**The lab also made bursts too long.** It chose the burst's start, 5 ms ahead, before it told the switch's workers. Its thread was often kept from finishing that for longer, so some workers began late, and ended up to 26 ms after the first.
That spoiled 5 of 7 tries in one run. The start is now chosen afterwards.

### The lead was taken out again

[The outside check](outside-check-0.5.1.md#heavy-loss-at-every-replica-now-slows-writers) ran the simulator's scenarios with other seeds, and found that random loss at all replicas now held writers back. Flow control promises that it does not.
The lead was the main cause, and the share of 90% (below) the other. So repairs have no lead, and take 90% only while many replicas are far behind.

| Design | A burst at the plain replicas, ms | Seeds with which `RandomLossIsNotCongestion` fails |
|---|---|---|
| A lead, and 90% always (`experiments/repairs-ahead-of-the-pace.patch`) | 9.9, 11.5 | 30 of 48 |
| No lead, and 90% always | | 3 of 24 |
| **No lead, and 90% only for a crowd** | 16.7, 24.5, as the first row above | None of 64 |

Neither meets the 5 ms on shared cores. A lead that writers do not pay for might keep both, and was not built.

## Refusals between bursts

One run refused 42% of reads between tries, at all nodes, while they were 20% busy. Standbys had each frame at once, but **their confirmations took 3 to 4 ms to come back**, through the one worker of the switch that serves all voters.
The state feeds itself. Frames that wait for no commit leave every `batch_wait`, which is 20,000 a second, and each draws four confirmations. Commits then come in clumps, so the replicas look idle and ask for no wider gap.
No follower can see that queue, but the primary can.

To bring this about at will, that worker was slowed by 4 µs a frame. The designs took turns of 200 ms.

| Design | Share of the time that a replica refused |
|---|---|
| As it was | 7.6% |
| Three standbys may ask for a wider gap, as they may set a pace | 6.9% |
| The same, and the lab forwards all waiting confirmations first | 2.9% |
| The widest gap while the newest confirmed frame is over 500 µs old | 1.0% |
| As it was, in a second run | 37% |
| **The widest gap while confirmations arrive over 500 µs late**, in that run | 6.2% |

The fourth row failed the simulator. It also widened the gap while the standbys were deaf, which made a burst of 200 frames three times as long.

With the last design, `burst` took 4.1 and 5.8 ms over 12 tries, and 0.39% of reads were refused between them.

## A crowd that was cut off

`repair_slot` limits repairs to 400 MB/s, so that they leave the primary time for new writes. A replica's ring keeps live frames only 160 MiB ahead, so until then every new write is sent twice.
That is why more than the gap is sent. The traces showed four ways in which writers came to outrun the repairs.

| What the trace showed | Change |
|---|---|
| The pace was 750 MB/s. Repairs took their 400 and writers 363, so for half a second nothing was gained. | While many are behind, the pace is at most that of repairs over their share. |
| One replica lost a few repairs. Its next NACK reached beyond the queued broadcast, and that part was unicast, in every other slot. It stayed ahead, so this went on: broadcasts had 200 MB/s and writers 236, and after 25 s the crowd was further behind. | A repair that continues a broadcast is broadcast. |
| A slow replica's unicasts took half of the slots, and writers took the pace that broadcasts left. It then received more than the pace, and lost more. | While many are behind, unicasts count towards the pace. |
| The slowest replica was passed over, since it was far behind like the rest. When they served, the overload resumed, and it did not serve for the 25 s that remained. | While many are behind, none is passed over for that. |

With a share s of a pace P, a gap M closes in up to M / ((2s − 1) P). So the share rose from 70% to 90%, and writers keep a tenth for about half as long.

| Code, each row adding to the last | All serve, each try |
|---|---|
| 0.5.0 | 3,845, 2,356, 2,577 |
| The limit on the pace, at 90% | Not after 25 s |
| Continuing a broadcast, at 70% and at 90% | 2,592, 2,830; 2,488, 2,475 |
| Counting unicasts, at 70% | 3,233, 2,597, 9,194, 2,543 |
| The same at 90% | One replica not after 25 s; and in another lab 1,880, 1,651, 2,097, 2,042 |
| Passing none over | 1,719, 1,412, 2,409, 1,249 |
| **No lead for a long repair** | 1,248, 2,731, 1,658, 2,716 |

That limit on the pace at first took every slot to carry 4,000 bytes, which is three times too much at an MTU of 1,500. It now follows the frame's size.

The gaps were 350 to 600 MB, so the floor at 400 MB/s is 0.9 to 1.5 s. These are few tries on a noisy host, and the rows differ by little more than their tries do. The changes rest on the traces.
In the slower try that was traced, one replica lost repairs and had 136 MB unicast, and then the slowest core held the pace to about 300 MB/s.

## In the simulator

The bursts and the cut-off crowd ran with 320 seeds, 120 of them on the final code, and 500 random runs passed. Seeds 19 and 256 of `ABurstLostEverywhereIsSentAgainOnce` draw nine NACKs where eight are allowed, as they did before these changes.
`SnapshotsSpliceInTheWritesOfANewEpoch` fails with 12 of 200 seeds, and did with 10. In the one that was read, its small snapshot held no write of the new epoch, so it seems to set its scene by luck.
