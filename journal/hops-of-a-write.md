# Where a write's time goes, hop by hop

**Problem.** `send_to_serve` should be 120 µs at p50 and 400 at p99, at 1.5 million `trading` writes a second with 16 replicas. And a follower's thread seemed to take twice as long as applying alone.

## Method

`experiments/hop-trace.patch` notes when the log passes each hop. Variants are switches that take turns of 45 ms in one run, and the benchmark's own samples are sorted by turn.
Each table is one run, on a 32-core EPYC virtual machine with logs in memory. Its p99 follows the host's stalls, so only medians rank the variants.

## The hops

These are medians in µs on family 26, at 1.5 million writes and a million reads a second. With 16 replicas, the plain ones share cores with the switch, and ask for a wide gap between frames.

| Until the write is | 8 replicas | 16 replicas |
|---|---|---|
| Decided and logged, from the client thread's handing it over | 12 | 11 |
| Sent, with the end of its record | 8 | 36 |
| Received by two standbys | 10 | 15 |
| Confirmed by them | 0 | 20 |
| Committed | 7 | 10 |
| Marked so in a frame | 0 | 11 |
| Known to a replica as committed | 11 | 16 |
| Applied there | 7 | 14 |
| **`send_to_serve`, p50 / p99** | **102 / 400** | **194 / 2,655** |

About 40 µs lie before the first hop, in the load generator, TCP and the client thread. The three crossings take 28 µs, so the floor is near 90. With 16 replicas, 67 µs are waits that follow from the wide gap.
Over all variants, the two runs refused 0.02% and 1.5% of reads.
A later whole run of the kept code, with 16 replicas and no trace, gave 256 / 8,323 µs and refused 2.0%. So the goal is missed.

## What was tried

| Variant, and its switch | p50 / p99 with 8 replicas | With 16 | Verdict |
|---|---|---|---|
| None | 102 / 400 | 194 / 2,655 | |
| Fetch a record's entries while it waits for its commit (e) | 104 / 548 | 184 / 15,675 | Kept. With 8 replicas the last hop fell from 7 to 5 µs, and from 5 to 3 in another run. The whole lag's change is within the noise. |
| End a record of 4 KiB with its frame (a) | 106 / 383 | **164** / 9,734 | The second hop fell from 36 to 14 µs. Not kept: see below. |
| Answer clients at most every 100 µs (k) | 105 / 343 | 194 / 7,220 | No gain. |
| Admit 6 batches to the sequencer, not 16 (h) | 112 / 1,429 | | Worse. |
| Let a connection have one batch waiting (w) | 104 / 3,688 | 195 / 6,490 | No gain. |
| Let news of a sync wait for the next frame (y) | 106 / 447 | | It saves a standby 3 to 5%, and nothing when saturated. It would delay answers. |

An earlier run, with 6 replicas and 1.3 million writes, timed only the hops, whose median was 78 µs. A frame of its own for each commit mark gave 94, and sending as soon as the mark moves gave 90.
Not confirming bare stamps gave 79. Longer pauses in idle loops, in case the host's cores are hyperthreads, gave 82.

**Ending a record with its frame is the best lead.** A full frame cuts its record short, so all its writes wait for the next frame. But with `experiments/record-ends-with-frame.patch`,
`PausedBehindANarrowLink.ItCatchesUpWhileAnOverloadLasts` refuses for 1.16% of the time, where 1% is allowed. Leaving records long while `Statistics::waiting` names the pace changed nothing in that test,
and I did not find the cause. The next lead is the fourth hop: a standby with time to spare spaces its confirmations by a gap that only the plain replicas need.

Two runs were void, because my switch changed a batch's weight between adding it and taking it off, which stalled the connections.

## A follower's thread

The supposed doubling was mostly a comparison of two machines: the labs had run on family 25, and the applier's benchmark on family 26. This is a saturated standby on family 25, at about 770 ns a write.

| Work | Share |
|---|---|
| Decoding, prefetching and changing the table | 66% |
| The kernel, for confirmations | 8% |
| Opening frames, and copying them to the ring | 5%, and 15% in another profile |
| All the rest, in which no function has 1% | 20% |

So the floor, with this table and the cipher, is 70 to 80% of today's time. A [sender](sending-thread.md) takes the kernel's part. I estimate an idle turn at 300 ns on a standby and 150 on the primary, from
the clock's share of their profiles on family 26. A busy turn has 25 to 45 writes, so no clock reading, header check or `Machine::publish` was worth removing by itself.

A turn that only prepares does not count as busy. So fetching entries early lowers a plain replica's figure in `stages` from 312 to 263 ns, though it only moves that work. Saturated, it carried 261 MB/s against 265.
