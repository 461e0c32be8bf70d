# Ranges, batches, listings and very large reads

## Ranges and batches

A risk check wants a few integers, and 0.3.0 copied whole records, one read at a time. The floor for one key, with 32 keys fetched
together, was 75 ns for 400 bytes and 34 ns for 32 bytes. With three keys at a time it was 221 ns. So both fewer bytes and more keys at
once were needed: `read_ranges` and `read_batch`.

A batch is not one large read. Each query loads the published number itself, so a write to one query's key delays only that query, and the
64-byte header line is a miss only when the node has published since the last query.

The first version prefetched each key's slot in the loop that hashed it, and each entry in a loop of about 25 instructions. A profile on a
lab put 62% and 39% of those two functions on the prefetch instructions: a prefetch waits for its address's translation, and only those
close together in the instruction stream overlap that wait. Loops that do nothing else gained up to 15% for ranges, and nothing clear for whole records.

`table_benchmark`, 1 million keys, 2.5 keys a check, on a busy 32-core EPYC virtual machine. The versions ran at the same time on one core, so
that they had the same neighbours. Two cores, in ns a check:

| Checks a call | First version: whole | range | Loops of their own: whole | range |
|---|---|---|---|---|
| 1 | 648, 703 | 562, 636 | 641, 708 | 580, 649 |
| 4 | 310, 339 | 233, 235 | 302, 316 | 236, 246 |
| 16 | 287, 188 | 229, 167 | 267, 202 | 195, 160 |
| 64 | 206, 299 | 235, 197 | 230, 293 | 199, 183 |

Groups of 80 or 160 keys were no better than 48 for ranges, and worse for whole records.

Ranges gain less than their floor suggests. On this host the wait is mostly for the page walk, which a key pays once whatever its size.

On a quiet 32-core EPYC, at 46ad6aa, three runs each. `table_benchmark` gave 337 to 397 ns for one whole check alone, 233 to 254 in batches of 16, and
130 to 141 for ranges in batches of 16. The floors for 2.5 keys there were about 155 and 47 ns.

On a lab of 16 replicas with `--spare-cores 15`, with `bench --writes 1500000 --readers 13 --seconds 3` and more reads offered than fit:

| Reads | Million checks/s | Refused | `send_to_serve` p50 / p99, µs |
|---|---|---|---|
| Whole, with `prefetch()` (2cfba50) | 20.5, 22.0, 19.7 | 0.4, 0.02, 0.7% | 176 / 2,195, 127 / 373, 223 / 5,636 |
| Whole, batched | 21.8, 20.2, 23.1 | 0.2, 1.1, 0.003% | 174 / 7,668, 203 / 1,622, 141 / 332 |
| Ranges, batched | 34.4, 31.8, 32.4 | 0.02, 0.6, 0.4% | 156 / 336, 176 / 672, 170 / 397 |

The targets of 50 and 80 million were missed by far, and batching gained nothing clear over `prefetch()` for whole records. A check by range costs a
reader 400 ns on the lab and 135 ns alone. In one profile, 40% of a reader's time was the benchmark drawing keys and verifying answers. The rest of the
difference was not traced. Its likely causes are lines that the writer takes away, and cores that share their hardware.

## Listing

| Order | Why not |
|---|---|
| The heap's, as a snapshot scans it | Readers do not see the heap's bookkeeping, and a cursor would mean nothing on another node. |
| Sorted | It needs a second index, which every write on every replica would have to keep. |
| **The index's, which is that of the keys' hashes** | Chosen. A whole listing looks at every key, however few match. |

My first plan was to walk the index backwards with no validation, since a slot only ever moves backwards. That misses a key which one write
removes and puts again, though it exists at every number. So stripes now follow the index, not the hash's low bits, and each run of eight slots is
checked as a missing key is. `AListingHasEachKeyThatStaysExactlyOnce` makes such writes.

## A read of 64 MB

It was copied twice on a client thread, and the writers on that thread waited. Copying it in pieces between turns would have needed a reader
for each connection, and freeing 64 MB takes milliseconds too. It now runs on a thread of its own, as `SNAPSHOT` does. To tell a large
read without copying it, the server first cuts each range to its share of 1 MiB, and sees whether any value reached its cut.

The longest gap between one writer's answers during such a read, in five tries on a busy machine, was 3.6 to 60.5 ms in 0.3.0 and 3.7 to
7.0 ms afterwards. With no read at all it was 3.2 to 7.4 ms.
