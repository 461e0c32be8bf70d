# What a write costs a replica, and why the log still names keys

**Problem.** Replicas limit a lab of 16 or 64. The target was a `trading` write at 0.6 times its cost in 0.4.0 (5461cd9), in 150 bytes of log where it has 190.
**Both are missed.** A write costs about what it did, in the same bytes. A log of addresses, with every safeguard left out, gains only an eighth.

All figures are from one shared 32-core EPYC virtual machine (family 26), whose host took up to a quarter of its time away. Separate runs differ by more than any change here.
So in a lab the variants took turns every 20 ms, and `perf`'s samples were sorted by their times. Builds of `apply_benchmark` ran at once on one core. Compare only within a row.

## Where the time goes

0.4.0, saturated at 0.57 million writes/s with three replicas to a core, in ns for each write and replica:

| Work | ns | What it is |
|---|---|---|
| Prefetching slots and entries | 130 | 88 of it is on the first prefetch of each page, which waits for a page walk. |
| Decoding and hashing | 34 | |
| Patches | 45 | |
| Puts and removals | 34 | A third is misses on holes. |
| `ONCE` receipts, and each record's fixed work | 40 | More when batches are small: 80 at 0.4 million writes/s. |
| Decrypting | 21 | The library already uses VAES with AVX-512. |
| Copying into the log ring | 9 | |
| The rest of each turn | 35 | Mostly turns that find nothing to do. |
| The switch | 95 | 20 is misses on the receive rings, 9 is copying, and 3 is allocating pages. |
| Yielding the core | 130 | |

The walks are the floor, whatever the format: a bare prefetch in 1.4 GB takes 13 ns, and [work cannot overlap it](fewer-instructions.md#where-the-time-went).
With 118 bytes of values in a write, 150 bytes leaves 32 for naming 2.9 changes, for the keys that are created, and for `ONCE`.

## What changed

The entry check by AES rounds and the [secret key hash](slot-secret.md) had made a change dearer than in 0.4.0: 419 instructions in the benchmark, where 0.4.0 had about 350.
Applying a patch takes 2 to 4 ns more, of 15. Two changes win that back on `trading`, but not on patches alone.

| Change | Its own gain, ns a change |
|---|---|
| A run of receipts prefetches its head and all its bytes. Its keys are made and hashed once, when it is planned. | 1 to 2.3 on `trading`, and 1.5 to 2 with 16 changes a record |
| A step holds its patch's place in the entry, and one test checks an item's kind and alignment. | 0 to 0.5 on `trading`, and 0.2 to 1.4 on `fields` |

The benchmark had hidden the first, since its one client's receipts stayed in the cache. It now has eight clients, in all three columns. Three runs, in ns a change:

| Workload, changes a record | 0.4.0 | Before these two | b0aba73 |
|---|---|---|---|
| `trading`, 100 | 54, 70, 62 | 51, 73, 78 | 51, 69, 61 |
| `trading`, 16 | 85, 78, 80 | 87, 80, 80 | 84, 78, 80 |
| `fills`, 64 | 38, 39, 36 | 45, 44, 42 | 43, 42, 41 |
| `fields`, 64 | 41, 38, 38 | 45, 43, 44 | 44, 42, 43 |

In a lab with one replica to a core, at 0.8 million writes/s, applying and receiving took 478, 441 and 512 ns in 0.4.0, and then 502, 449 and 357 with these changes. Those are separate runs, and show no difference.

## What did not help

| Try | Result |
|---|---|
| Hashing in the loop that prefetches slots, to hide it behind the walks | 3 to 5 ns a change worse. In a loop of its own, no better on `trading` and up to 2 worse on `fields`. |
| One prefetch for a group of slots, not two | 9 to 14 ns worse |
| A path of one block for an aligned int64 (`experiments/word-patches.patch`) | About 2 ns better on `fills`, 2.5 worse on `fields`, and no change on `trading`, in a lab too. Its branch is mispredicted. |
| Touching each entry's page again just before applying | No change |
| No looking ahead across records | 6 to 10% better for large records on three tables, 8% worse for small ones, and 5 to 8% worse in a lab |
| Prefetching entries past the caches, to keep page tables in them | No better, in a lab |
| Prefetching the receive ring's next pages, by ones or by fours | No better, in a lab |
| Starting walks on a path that the processor mispredicts, so that nothing waits for them | 28 to 39 ns in a bare loop, where plain batches took 28 to 34 |

Three more were costed and not built. Decrypting straight into the ring or a window can save only the copy, which is under 2%, and would put unauthentic bytes in the ring.
Frames are already as large as a real network's, and the kernel's allocating and copying are 2% more. Sending each key as its difference from the one before would save about 29 bytes,
worth 13 to 26 ns, and take about 15 ns to undo. It would also gain less on keys that are less alike than the benchmark's.

## A log without keys

| | Addresses | Record numbers |
|---|---|---|
| A patch is found | At once | Through a map, which is one more page walk, as the index is now |
| Audit | Keys go to the voters in a second stream, of about 48 bytes a write, which must be repaired, confirmed, stored and archived with the first. | A key is spelled out at its first mention in each stretch. With 35% of accounts cold, that is at least 17 bytes a write more. |
| Snapshots and catch-up | They must keep every address and hole. Closing a hole must be logged, and tables of different sizes must agree. | They must carry the numbers. Heaps stay private. |
| A wrong name | Corrupts a key on every replica. | The same. |

A number is no shorter than the prototype's address, so addresses bound the gain of both. `experiments/log-of-addresses.patch` runs them in a cluster.
A usual patch is eight bytes and its new bytes, in a loop with no hashing, comparing or decoding. Puts, removals and receipts are as they are now.
It sends no keys to the voters, checks no address, and publishes only at a record's end. No answer was wrong in seven runs.

Each cell has three seeds, in ns for each write and replica. The sum is applying, receiving and the switch, without yields. It includes polling, which no format changes.
Bytes are worked out from the mean of all three formats.

| Replicas a core, writes/s | Format | Bytes | Applying | Sum |
|---|---|---|---|---|
| 1, 0.8 million | Keys | 195 | 214, 234, 205 | 565, 592, 548 |
| | Addresses | 163 | 168, 191, 164 | 497, 540, 502 |
| | Addresses, with each new check sent | 173 | 161, 183, 149 | 492, 532, 493 |
| 3, 0.4 million | Keys | | 316, 317, 333 | 584, 568, 599 |
| | Addresses | | 253, 257, 273 | 498, 511, 524 |
| | Addresses, with each new check sent | | 265, 252, 261 | 527, 511, 528 |

I had expected applying to halve. It fell by a fifth, or a quarter at best, since the walks to the entries, the puts and the receipts all remain.
Carrying fell by about 4%, not by the 16% that the bytes did, as most of it is paid for each frame or turn. Under a backlog, when every frame is full, it would be nearer 16%.

**Choice.** Keys stay. The rule was to change the format for a gain of a third, and its upper bound is 8 to 15%, before the second stream and the checks that would make it safe.
