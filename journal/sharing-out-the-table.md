# Applying on several threads

## The problem

A follower's thread takes 590 to 680 ns a write, and 3 million writes a second allow 333. In a prototype with a table for each thread, two threads took 0.45 to 0.66 of one thread's time, and four took 0.29 to 0.39.
The count must be each node's own affair, and the same split must serve deciding.

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| A fixed number of tables, by the key's hash | Each needs 17 MB of spare pages, one's holes are of no use to another, and a new secret would move entries. |
| One lock for puts and removals | Turnover would not scale. |
| An index in segments that each wrap round | Crowded keys could fill a segment, although entries within the capacity must always fit. |
| **One index and one heap, with a stretch of the index for each thread** | Chosen. The hash, cursors, capacity, snapshots and a kept table do not know the count. |

## The design

- Each thread has a `Store`, with its own totals and lists of holes. It takes fresh cells under a lock, 16 KiB at a time.
- Before a round, one thread makes room for all its puts, so no entry moves during it. If the table lacks that room, the round runs on one thread, in the log's order.
- A thread stops at a change whose slots adjoin another's. One thread makes what is left after the round.
- Only the round's last number is published. So threads may mark one stripe in any order.
- Clients' records are changed by one thread, after the round.

`BulkApplier` works so for recovery, and for the log that a checkpoint omits. Before, it shared out only patches.

## Measurements

These are median ns a write with 1, 2 and 4 threads, which took turns on one table of a million keys. The state hash was checked after each round. The benchmark is in [time-shares.patch](../experiments/time-shares.patch).

| Mix and machine | Rounds of 6,144 writes | Rounds of 192 |
|---|---|---|
| `trading`, on two cores beside builds | 337, 277, 327 | 312, 958, 871 |
| | 331, 339, 376 | 284, 835, 913 |
| | 317, 340, 309 | 266, 618, 577 |
| Turnover, the same | 2,912, 2,213, 3,155 | 2,765, 2,704, 3,237 |
| `trading`, on eight quiet cores | 432, 295, 200 | 257, 845, 1,127 |
| `trading`, on eight quiet cores | 462, 306, 266 | 280, 923, 1,162 |
| `trading`, on eight quiet cores | 354, 304, 205 | 380, 1,200, 1,357 |
| `turnover`, on eight quiet cores | 3,493, 2,103, 1,333 | 2,709, 3,546, 2,733 |

Recovery was not timed against the older `BulkApplier`.

## What remains

**A running node still applies on one thread.** These steps are not built:

1. `Team` sleeps at its barrier, which a round passes four times. Live rounds need one that spins.
2. The node thread should post a round, go back to its link, and publish the number and totals when the round is done, as a primary does. Were it one of two appliers, I estimate 465 ns a write for it. Clearing, a new secret, `check_suspect()`, `run_ahead()` and moving the file must first wait for the round.
3. A round must keep up `Forgets`, and tell a misfit from damage, as `Applier::apply()` does.
4. The simulator must interleave the shares, and `configure` must set the count. A snapshot's entries should load on the same threads.
5. To decide by shares, each store needs its own undo log, and a rewind must merge those by write. A batch is then a round. Until then `share_out()` refuses a table that runs ahead.
