# Heads and bodies

**A table of heads and bodies was built, with cells as hints, and it lost.** Eight replicas carried no more with it than without, where the bar was 1.3 times, and it takes 16% more memory.
The skeleton's further step, one layout on every node so that followers can trust the log's cells, was not built.

## The problem

Eight replicas carry 1.2 to 1.3 million `trading` writes a second. A standby is the limit: it spends about 750 ns on a write, and half of that on applying.
A patch touches five or six cache lines: the slot, the shadow, the line sums, the entry's start, the end of its key, and its own bytes. A put or a removal also reads and sums the whole old value.

A skeleton with another table applied the same writes in 0.44 of the time, and eight replicas with its applier carried 1.45 times as much. Its log named cells and slots, and its followers trusted that log,
so all its tables had to have one layout. With look-ups by key it took 0.64, and carried 1.2 times as much.

## What was built

    key ──hash──▶ slot ──offset──▶ body: key | value
                            └────▶ head: last write | sizes, short check | seal | a sum for each line of the body

- Heads have a region of their own, and a head's place follows from its body's offset by one multiplication.
- The **seal** is the key's secret hash, mixed with the head's first two words. So a head tells whose it is, and a patch needs no look at the stored key.
- The check, the state hash and the costs are those of 0.8.0. So every earlier snapshot, backup and log opens as it is.
- A follower sorts each record's aligned patches into columns, and makes them in one flat loop. All else keeps its order.
- Each such patch names the primary's cell. That is a hint, which the seal and the shadow confirm. A follower whose hints keep failing looks keys up instead.

The skeleton left six points open.

| Point | Settled |
|---|---|
| Every table has the same layout | No. No answer depends on a layout, so nodes with different `memory` follow one log. But **hints hold only while layouts happen to agree**: until a node loads a snapshot, takes a write back, or has several appliers or sequencer threads. Nothing brings them together again. |
| Keys stay in the log | Yes, with each patch's exact range. A cell adds 10 bytes to a write's 199. |
| Heads have their own region | Yes. |
| An old head shows only at a line that has changed | That was not enough, so **the shadow had to stay**. See below. |
| A put no longer reads the old value | Yes, except while a hash is in doubt. |
| Resting cells need a reserve | No cell rests. A patch that follows a put of its key keeps its place. |

## Figures

**E** is a quiet 32-core EPYC of family 25, whose host uses small pages. **X** is one core of a busy Xeon, where programs took turns of 25,000 writes, and the figure is the median of 61 ratios.
Applying is `apply_benchmark` with a million keys, and includes copying each record, which is 0.07. A step's own gain is the difference from the row above.

| Applying, as a share of today's time | X |
|---|---|
| Today's table: 420 to 500 ns, or 288 when the core's twin is idle | 1 |
| Heads and bodies with no shadow, by key, with patches sorted into runs | 1.00 |
| Patches in a column of their own | 0.88 |
| In columns of single fields, prepared eight at a time | 0.86 |
| The shadow put back | 0.92 |
| Flat loops for the other steps, and a key's home worked out once | 0.84–0.85 |
| **Cells in the log** | **0.77–0.79** |
| Heads beside their bodies, which was not timed on E | 0.78–0.80 |
| The skeleton, with keys in the log and a shadow | 0.43–0.45 |
| The skeleton, with no shadow | 0.38 |

| On E, three turns | Today's table | With cells | By key |
|---|---|---|---|
| 8 replicas, million writes a second, every answer checked | 1.23, 1.33, 1.32 | 1.14, 1.19, 1.33 | 1.17, 1.15, 1.28 |
| Time stolen by the host in those runs | 2.5, 0.1, 0.1% | 6.0, 2.5, 0.1% | 0.4, 2.9, 0.1% |
| The busiest follower, ns a write | 783, 741, 738 | 780, 814, 714 | 823, 823, 762 |
| The sequencer there, ns a write | 725, 510, 639 | 773, 682, 700 | 703, 787, 599 |
| Applying alone, ns | 262, 260, 386 | | 279, 260, 262 |
| The same under the profiler | 337, 324, 341 | 310, 310, 292 | |
| Deciding alone, ns | 596, 483, 503 | 569, 521, 524 | |
| Reading whole values, ns | 692, 581, 620 | 760, 708, 704 | |
| Reading ranges, ns | 460, 372, 398 | 394, 363, 362 | |

Whole reads were made about a tenth faster afterwards, and were not timed on E again.

## Why it lost

**Far heads do not replace the shadow.** A tester, which was a model, found three wrong answers within minutes of its removal:

- An old head together with its old body is served, decides guards and passes the scrub.
- An old head alone serves an old size, if a put changed that in place and left the first lines as they were.
- An old head alone passes `UNCHANGED`, if the write left the same bytes, or later ones restored them.

Even with the shadow, sums in a head's second line could be old together with their lines of the body, so a read must add them all up.

With the shadow back, a far head is one more page for each patch than today. By E's profile, each page costs about 9 ns, so aiming at the entries took as long as before, with cells, and longer by key.

**Thirty million keys no longer fit 16 GiB.** They take 18.5 GB, against 15.9. All memory is taken at the start, so the worst case counts, and a head of 64 bytes is a third of the smallest cell. The skeleton counted only the bytes in use.
Raising the cost of small entries would cure that, but a full table of an earlier release would then not open.

**The skeleton's gain is not in its table.** Its patches, with a shadow, take 109 ns on X, and these take 132. The rest of the difference is what it does not do at all:

| ns a write on X | Built | Skeleton |
|---|---|---|
| Patches: confirming, fetching and making them | 132 | 109 |
| Walking the items, hashing and planning | 76 | 5 |
| Puts and removals, with their slots and holes | 112 | 57 |
| Receipts and the queue | 19 | 5 |

To get those too, a follower must trust the log's cells and slots. So every table would need one `memory`, one secret and one allocator, through snapshots, rollbacks, closed holes, shards and several appliers. That was not built.

**The primary would not keep up.** At 1.3 million writes its one sequencer thread was 68 to 93% busy, so it ends at 1.4 to 1.9 million. The bar is 1.7 million, so with default settings even a follower that cost nothing might miss it.

## The same columns on today's entries

Since the table gave so little, the rest was also built without it, which keeps today's memory and every check but that of a replaced value.
Its log has a **guide** before each batch of four writes or more: columns of where the items lie, and of the primary's cells. A follower then walks no items, and compares each key in place of hashing it.

| Applying, as a share of today's time, in three series | X | Bytes a write |
|---|---|---|
| A put or a removal does not read the old value | 0.96–0.97 | 198 |
| And patches in columns, which the follower sorts out | 0.91–0.95 | 198 |
| And a guide, but keys are still looked up | 0.91–0.93 | 217 |
| And its cells | 0.80–0.85 | 217 |

So the guide by itself gains nothing, and the cells about a tenth, for a tenth more log, and only while layouts agree. **This was not timed on E, or in a lab.**
It also has a flaw: on a node with another layout, a named or stale cell may lie inside a value that imitates an entry, and only the shadow's unkeyed 32 bits would then stop the patch. Heads have the seal against that.

## The choice

Today's table stays. The three designs are in [experiments/](../experiments/README.md). None was timed with 30 million keys, or with the primary alone among stand-ins.

## Wrong guesses

- That the slot was the smaller part of a look-up, so that the seal would make cells needless. With the seal and no shadow, the first build was no faster than today's.
- Counts of instructions, which came out half as high again as estimated. With columns and no shadow, applying fell only from 1,834 to 1,449 a write, counted without wide AES.
- That fetching into the second cache would help as it does in the skeleton. It gained 0.01 on X.
