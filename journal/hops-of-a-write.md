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
| End a record of 4 KiB with its frame (a) | 106 / 383 | **164** / 9,734 | The second hop fell from 36 to 14 µs. [Kept later](#the-waits-of-a-wide-gap). |
| Answer clients at most every 100 µs (k) | 105 / 343 | 194 / 7,220 | No gain. |
| Admit 6 batches to the sequencer, not 16 (h) | 112 / 1,429 | | Worse. |
| Let a connection have one batch waiting (w) | 104 / 3,688 | 195 / 6,490 | No gain. |
| Let news of a sync wait for the next frame (y) | 106 / 447 | | It saves a standby 3 to 5%, and nothing when saturated. It would delay answers. |

An earlier run, with 6 replicas and 1.3 million writes, timed only the hops, whose median was 78 µs. A frame of its own for each commit mark gave 94, and sending as soon as the mark moves gave 90.
Not confirming bare stamps gave 79. Longer pauses in idle loops, in case the host's cores are hyperthreads, gave 82.

Two runs were void, because my switch changed a batch's weight between adding it and taking it off, which stalled the connections.

## The waits of a wide gap

Two of the hops wait for no good reason. A full frame cut its record short, so all its writes waited for the next frame. And a standby with time to spare spaced its confirmations by a gap that only the plain replicas needed.

`experiments/waits-in-turns.patch` lets both changes take turns of 50 ms within one run on family 26. Cells hold the median, over 19 to 56 turns, of each turn's `send_to_serve` p50 / p99 in µs. So they leave out the host's stalls.

| Variant | 16 replicas, `trading` | 8 replicas, `trading` | 16 with a core each, the whole load | 64, the whole load |
|---|---|---|---|---|
| None | 190 / 324 | 104 / 195 | 58 / 360 | 182 / 446 |
| A record of 4 KiB ends with its frame | 166 / 279 | 110 / 201 | | |
| A standby confirms each new record at once | 174 / 303 | 105 / 201 | | 184 / 393 |
| Both | **150** / 295 | 103 / 195 | 59 / 295 | |

`apply_to_serve` stayed at 38 to 40 µs in the first column, so all 40 µs were saved before the commit. Nothing is gained where the gap is narrow, or where frames are not full. At 64 replicas, `fields` fills under half of each.

**Ending a record had first been turned down,** because `PausedBehindANarrowLink.ItCatchesUpWhileAnOverloadLasts` then refused for 1.16% of the time, where 1% is allowed. The cause was [a bug in the pace](bugs/K435-pace-overruns-equal-links.md), which struck other seeds without the change.

**The kept form confirms early only for 6 KiB of new records.** A wide gap also protects a primary that cannot read all its confirmations. With a confirmation allowed every 25 µs, two `StarvedPrimary` tests refused for 16 and 17% of the time.
A flag by which the primary said that confirmations had been late left 7 and 15%. A count of bytes needs no flag, and bounds the cost at any MTU.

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

## At 500,000 writes a second

The goal for 0.9.0 is 90 / 200 µs with 8 replicas. **It is missed.** These are single runs of 3 s of `trading` on a quiet EPYC, at `1c94914`, as p50 / p99 in µs.

| The load | `send_to_serve` | `sequence_to_serve` | `apply_to_serve` | A turn of the load, a client thread and the primary |
|---|---|---|---|---|
| Four writers, eight connections | 111 / 225 | 70 / 150 | 15 / 55 | 16, 14, 6 |
| Two writers | 112 / 227 | 68 / 150 | 14 / 53 | 35, 11, 6 |
| One writer | 143 / 287 | 59 / 141 | 13 / 54 | 100, 14, 5 |
| One writer, one connection | 133 / 254 | 54 / 126 | 12 / 48 | 10, 42, 4 |

So about 41 µs pass before a write is numbered, 55 until it is committed, and 15 after that. The first part is the turns of the load and of a client thread, each of which makes TCP calls for one or two writes. Only a path without TCP would remove much of it.

On a noisy host, two runs of 1.5 s each gave these medians. None is clearly a gain, so nothing was changed.

| Variant | `send_to_serve` p50 |
|---|---|
| None | 145, 141 |
| Client threads poll [without yielding](../experiments/deeper-batches.patch) | 145, 129 |
| `frame_gap` of 4 µs, and of 20 | 127, 127; 141, 135 |
| Two sequencers, with a sealer and a sender | 197, 162 |
| No sequencer thread | 442, 532 |
