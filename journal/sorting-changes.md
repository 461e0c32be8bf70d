# Sorting changes by prefix

## The problem

Each consumer of [the feed](change-feed.md) compared its prefixes with every change. One client thread managed about 120 million such comparisons a second, and they took 40% of its profile.
On five shared cores at 300,000 writes a second, 100 consumers of quiet prefixes lagged by 2 to 3 ms, 400 by 15 to 92 ms, and 916 of 1,000 ended in `GONE`.
The roofline is one look-up for each change, about 20 ns, and one reply for each consumer that has news.

## Options

| Option | Verdict |
|---|---|
| Index only the waiting requests, and wake those that match | A consumer is not waiting between two requests, so on each return it would scan all that it had missed. It was not built. |
| Keep, for each prefix, references into the tail's pages | Those last 10 to 25 ms at the full rate. A crowd that pauses for longer would fall to the loaders, one scan each, and never come back. It was not built. |
| **Copy the wanted changes once, and list them under each prefix for as long as the connection lasts** | It was taken. Memory goes only to wanted changes, a quiet prefix costs none, and no page needs an index. |
| One sorter for the node, on a thread of its own | Client threads would not each sort everything, but every reply would need a lock or a wake-up. It was not built. |

The sorter was given no say about cursors. Discards, books, times and lost log are still judged by the plain scan, which a consumer uses until its place is sure and within the lists.
So the plain scan is also the oracle: `sorter_test.cpp` compares each reply of a random crowd with it, through epochs, misfits, snapshots and a sorter whose memory is a few KiB.

Quiet consumers are still visited every 10 ms. That kept the rules for `WAIT` and `STALE` in one place, and costs a microsecond or two a visit.

## Finding a key's prefixes

The first index was a radix tree. On a busy Xeon, with 1,000 prefixes that all got writes, a change cost about 400 ns: 215 in the tree, 140 to pack it into a reply, and 50 to decode and copy it. We had expected 40 for the tree.
Half of the tree's share was `memchr`, which a vector comparison replaced. The rest is five levels of dependent loads and branches, so the tree gave way to a hash table with one probe for each size of prefix.
The search for a consumer's first change now also starts from the end of its list, and the changes are prefetched. Only the sum of these changes has been timed.

## Measurements

`benchmarks/feed.py crowd` ran once with each index at 1.5 million writes a second on a quiet 32-core EPYC, with every write checked. Times are milliseconds from the primary's stamp to the consumer, so they include the commit and the syncs, at p50 / p99.

| Consumers | Their share of the writes | Client threads | Radix tree | Hash table |
|---|---|---|---|---|
| 100 | 1% | 1 | 0.8 / 3.1 | 0.7 / 3.1 |
| 1,000 | 1% | 1 | 1.1 / 5.1 | 0.8 / 2.9 |
| 100 | All | 1 | 6.7 / 17 | 5.8 / 15 |
| 1,000 | All | 1 | 116 / 345 | 52 / 119 |
| 100 | All | 4 | 1.3 / 4.8 | 1.1 / 3.0 |
| 1,000 | All | 4 | 8.3 / 18 | 5.7 / 14 |

The two did not take turns, and the later run (`83cdf85`) has other changes too. **So 1,000 consumers meet the 5 ms if 1% of the writes are theirs, and miss it if all are.**
No consumer got `GONE`. The code from before had not finished these six cases after 70 s, where the new code took 29.

On three busy cores of a Xeon, at 150,000 writes a second for 2 s of which 1% were the consumers', the old code and the hash table ran once each:

| Consumers | Before: p50 / p99, and the client thread's time | After |
|---|---|---|
| 100 | 4.7 / 34 ms, and 0.32 s | 2.0 / 28 ms, and 0.20 s |
| 1,000 | 515 / 6,944 ms, and 4.5 s | 2.8 / 32 ms, and 0.71 s |

If all 1,000 consumers have news all the time, 5 ms needs over 200,000 replies a second, each with a send and a receive. That is the floor which remains, and only more client threads lower it.

## What is left

Consumers that are behind the sorter still share no pages. So a crowd that joins with old cursors, as after the loss of its node, costs one scan of the gap for each of them.
