# The table's layout

## The problem

Thirty million records of a 16-byte key and a 400-byte value must fit in 13.8 GB: 460 bytes each, 44 of them for
the header, the index and all slack. That must hold after any churn, with no pause. A patch must cost a few tens of
nanoseconds, state hash included, while other processes read.

## Chosen on paper

These were settled by arithmetic. Only the right-hand column was built.

| Question | Rejected | Chosen |
|---|---|---|
| Allocation | Free lists strand memory in one size class. A compacting log copies most when it is nearly full. | Size classes with no holes: a removal moves the class's last entry into the gap. The waste is one 260 KiB page a class. |
| Record | 448 bytes, aligned to cache lines, leaves the index so little that every small entry would have to cost about 384 bytes. | 432 bytes, with a 16-byte header. One header and key in four straddles two lines. |
| Index | Chains need no least cost, but add dependent misses. A least cost of 128 bytes makes the index too large (462 bytes a record). | Linear probing with a least cost of 192 bytes: at most 80% full, and 35% with our records. |
| Versions | One sequence lock for the table makes every read wait for every batch. | The entry's `written` number, plus 1,024 stripes for creations, moves and removals. A read waits only for its own keys. |
| Damage | Summing the whole table to compare with the running hash needs a still table. | Each entry holds 32 bits of its own hash, which a patch adjusts. The scrub and the scan check entries one by one. |
| Scan order | Heap order is sequential, but removals move entries both ways in it. | The index, backwards, which is the only way that a slot moves. Later [the heap after all](snapshots.md#scanning-in-address-order). |

## Making a patch fast

Measured with a throwaway loop on a shared 32-core EPYC virtual machine at 2.6 GHz: 1 million keys, uniform, batches
of 128, 8 to 32 bytes, best of four. The figures are ns for `patch()` alone. Its two prefetch steps add about 16 ns.

| Version | Aligned to 8 | Unaligned |
|---|---|---|
| First version: loops, `memcpy`, a `std::optional` in the lookup | 27 to 32 | 31 to 41 |
| The same with branch-free copying and hashing | 31 | 35 |
| No `std::optional`; loops and `memcpy` | 26 | 31 |
| No `std::optional`; one hash term a word, fused with the copy | 18 | 34 |
| **No `std::optional`; branch-free** | **20** | **21** |
| The same with `mulx` in assembly | 20 | 20 |
| The same, comparing four slots at once with AVX2 | 24 | 26 |

My first guess was mispredicted lengths, and removing them changed nothing. The disassembly showed why: GCC built the
`std::optional` on the stack with two stores and read it back with one wide load, which stalls. Branch-free code
gained only once that was gone. A term for each word slowed `put()` from 67 to 89 ns, so blocks stay.

My second wrong guess was that comparing four slots at once would save the mispredicted probe of every fourth key.
It was slower even for a single key, with no spills in the code, so its longer chain of dependent instructions is the
likely cause. It is kept as `experiments/table-group-probe.patch`.

## Reserving the memory

`posix_fallocate` followed by a parallel prefault took 32 s for the full table. On a tmpfs with huge pages the
allocation does all the work, on one thread: 5 to 6 s for each 3 GiB that the virtual machine had not touched lately,
and 0.12 s otherwise. `MADV_POPULATE_WRITE` alone, on 8 or 24 threads, took about 2 s for a cold 3 GiB. With it, one
start of the full table took 3.5 s. How cold the memory was could not be controlled, so expect that to vary.

## Results

One run each, on huge pages, while the machine was doing other work. Times include hashing the key.

| | 1 million keys | 30 million keys |
|---|---|---|
| File, all of it resident | 480 MB | 13,742,637,056 bytes |
| Patch, uniform keys, with prefetching | about 42 ns | 75 ns |
| Put of 400 bytes, uniform keys | 122 ns | 135 ns |
| Read of 1 to 4 hot keys | 115 ns | 117 ns |
| Read of 1 to 4 uniform keys, without and with `prefetch()` | 592, 224 ns | 955, 388 ns |
| Zipf reads with `prefetch()`, beside 1.5 million patches/s | 3.7 million/s, p50 140 ns | 3.2 million/s, p50 130 ns |
| Read of no keys (25 ns of it is the clock) | 32 to 36 ns | 33 ns |
| Scan | 5.6 GB/s | 2.4 GB/s |
| Load in scan order, from a value in the cache | 7.9 GB/s | 8.6 GB/s |
| Scrub: a 4 KiB slice, and a round | 0.9 µs, 0.15 s | 1.4 µs, 6.8 s |
| Remove and put again, uniform keys, no prefetching | 0.9 µs | 1.1 µs |

The first column was taken with the four-slot probe, just before it was dropped. The file never grows, and two million
removals and insertions in the full table all fitted. A private 64 KiB table with ten keys costs about 20 µs.

A reader on another core, at full speed on the same Zipf keys, raised the writer's cost to between 68 and 215 ns a
patch from run to run. The likely cause is hot cache lines crossing between cores, and nothing here removes it.

## Do the tests notice?

Eight mistakes were planted one at a time: each of the four stripe marks left out, held copies not checked again, the
generation not checked, the scan run forwards, and the scan started at slot 0. The tests caught each.
