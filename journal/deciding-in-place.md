# A primary that decides in place, from drafts

**Problem.** The primary's node thread applied every write that the sequencer had already decided over an overlay, and then also logged, sealed and sent it.
It spent 600 to 650 ns on a `trading` write, so no cluster could pass 1.6 million a second. The sequencer took another 450 to 560. A write was passed over
up to five times: parsed, [previewed](previews.md), looked ahead for, decided and applied.

**The floor.** A `trading` write makes 2.9 changes. At 25 ns a change, which is mostly the page walk for its entry, that is 73 ns. About 390 bytes of draft cross
from a client thread's core, which is six lines at 10 to 15 ns each when their misses overlap. So about 150 ns, on a core whose other hardware thread is idle. In a lab it never is.

## What was chosen

Client threads draft the log's final bytes. The sequencer checks a whole write and then changes the table, and the node thread only publishes committed numbers.
[The design page](../docs/design/primary.md) describes it. The price is an undo log, and that a read of a hot key on the primary waits for one commit.

| Instead of an undo log | Why not |
|---|---|
| A primary that serves no reads | It saves no memory, breaks the programs that read there, and must still undo or reload when it steps down. |
| A private table for deciding | It doubles every voter's memory, and keeps the second apply. |
| Changing the table while checking, and taking back a failed guard | A reader could not tell that from no change. |

## Each step

Busy ns a write at saturation, from `tidecast bench --workload trading` with 8 replicas and disks in memory, on an otherwise idle 32-core EPYC virtual machine (family 25).
Each table is one machine, with the builds in turn. The same build varies by a quarter from one lab to the next, probably with what shares its physical core.

| Step | Sequencer | Node thread |
|---|---|---|
| In place, with drafts | 474, 462 | 448, 416 |
| Client threads find the entries and list their cache lines. Keys are compared 32 bytes at a time, and the undo log copies an entry's head as it lies. | **490, 511** | 419, 496 |
| A batch's buffers are reused once it is logged | 544, 518 | 410, 472 |

| Step | Sequencer | Node thread |
|---|---|---|
| In place, with drafts | 576, 533 | 493, 430 |
| The two steps above, and the next batches' lines fetched two at a time between steps | 489, 435 | 469, 443 |
| Each entry fetched again, six steps before it is checked | 387, 390 | 455, 388 |

The node thread was never saturated in these runs. It took about twelve writes a turn, so its figure is mostly the fixed cost of turns.

**The second step lost by itself, though it removed instructions and every read of the index.** On family 26, alone on three cores, it had won: 186 and 205 ns against 271 and 224.
The profile on family 25 showed the prefetch loops nearly free and half of all time on the first loads of each entry. The old loops had been slow enough to space their prefetches.
Mine issued hundreds back to back, and that processor seems to drop those that it has no room for. Spreading them among the steps, and asking twice, is what gained.
I had read of the same trap [in the applier](fewer-instructions.md#on-an-older-processor), and walked into it anyway.

**Reusing buffers** shows no gain in these tables, where answers came quickly. It is for the case that a profile on a stalling host showed: with answers milliseconds late, thousands of
batches were out, each with 48 KiB of cold buffers, and the client threads spent a sixth of their time in `malloc` and `free`. It also keeps drafts, which now count against
`clients.buffer_memory`, from using up a connection's share. Its gain there was not measured alone.

## What did not help

Three labs each, against 448, 336 and 401 ns for what is in the product.

| Try | Sequencer |
|---|---|
| Fetching again 14 steps ahead, not 6 | 392, 442, 340 |
| That, with the key's last line and the patch's last line too | 416, 397, 451 |
| No burst for the entries' pages: every line between steps | 495, 403, 396 |
| The burst into the second-level cache only | 498, 338, 441 |
| The burst as plain loads, which cannot be dropped | 433, 478, 446 |

Steps of 16 bytes in place of 32 were costed and not built. They would save 54 of the 390 bytes that cross cores, about 9 ns, and cost about 4 in unpacking and hashing again.

## Where the rest goes

The last profile before the second fetch: checking and patching 49%, of which a quarter waited for entries; the burst that reaches each entry's page 16%; the queue 8%; puts, removals and
their undo copies 15%; `ONCE` receipts 6%; writes decided from their clauses 3%. The sequencer is still about two and a half times its floor. It no longer limits a cluster:
in every run above a standby was saturated first.

## Reads and listings on the primary

A read that meets an uncommitted write copies the newest decided state and waits for its commit. Over RESP it first spun its client thread for that time. The connection now keeps
the copy and is parked. Starting again at each try would have been simpler, but a hot key is never clean, so such a read would starve. A listing ended its page at the first
uncommitted creation, after 26 keys on average. It now lists the decided state and waits in the same way.

At first such a read waited only for its patience, 1 ms by default. A test whose commits take 40 ms, under a bound of 500 ms, then found the primary refusing a hot key for ever. A commit and a proof of freshness
take the same round trip, so the read now waits for as long as the staleness bound.
