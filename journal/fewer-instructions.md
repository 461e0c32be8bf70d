# Applying and reading in fewer instructions

**Problem.** With three replicas to a core, `trading` at 1.5 million writes/s leaves under 60 ns for a change. It cost 78 to 94, and a patch had
[not become faster](holes-and-checks.md) than in 0.3.0. Local reads were at less than half of their targets.

All figures are from 32-core virtual machines on EPYC family 26, at 2.6 GHz. They have no performance counters, so instructions were counted with
`valgrind --tool=callgrind --branch-sim=yes`, whose predictor is simpler than the real one. TLB misses could not be counted, only timed. On the shared machine a
core's speed varied by a factor of two, so the versions in a row ran at once on one core, or in turns within one process. Compare only within a row.

## Where the time went

The round before concluded that a patch waits for page walks and that instructions do not matter. Half of that is right. A throwaway loop of random
prefetches, with and without 200 instructions of other work for each, gave these times in ns:

| Memory | Prefetches alone | Work alone | Both, one at a time | Both, 16 at a time | Both, 64 at a time |
|---|---|---|---|---|---|
| 450 MB, like the heap | 6.6 | 21.7 | 87 | 31.6 | 29.6 |
| 25 MB, like the index | 3.8 | 22.2 | 33 | 28.2 | 27.6 |

A prefetch cannot retire until its address is translated, so translation and work **add**, however they are interleaved. The two misses of a patch cost
about 13 ns. The rest was 436 instructions, at 2.3 to 5 a cycle, depending on what the core's other hardware thread is doing. In a lab it is always busy.

A miss that is not overlapped takes 300 ns. Each record waited for two in turn, which is 8 ns a change in a record of 64 changes and 30 ns in one of 16.

## Huge pages

The table does get them where it matters: the lab and the package both mount a tmpfs with `huge=always`, which `shmem_enabled = never` does not override.
Without them a random prefetch in 450 MB takes 31 ns, not 8.7, and a patch took 41 ns, not 32 (`trading`, in one run, was no slower). With them, a chase through one line in each of 8,192 pages
still takes 47 ns a step, so the host seems to back the guest with 4 KiB pages, and nothing in the guest can change that.

On a plain `/dev/shm`, `MADV_COLLAPSE` did give huge pages to the writer and to a later reader, provided that both mapped the file at a multiple of 2 MiB.
It doubled the time to reserve the memory. It was not built, since it would be a second way to do what the mount does. No pages are reserved for hugetlbfs here.

## The applier, step by step

`apply_benchmark`, 1 million keys, 64 changes a record. Each cell has instructions a change, and then ns before and after the step.

| Step | `fields` | `trading` | `turnover` |
|---|---|---|---|
| Before | 436 | 536 | |
| A key's six words at even steps, hashed by AES rounds. Patches in a loop of their own, with a table of offsets for the window. No second prefetch while applying. | 282: 70 → 58 | 398: 125 → 113 | |
| The commonest items decoded in a short loop. A publish is a step, after each 4 KiB. Four slots probed at once. Slots fetched a record before entries. | 247: 67 → 45, with the step above | 377: 102 → 69, the same | 881: 212 → 209, the same |
| Puts and removals in the short loop. Cells prefetched with no branch. A hole's link checked only when it is used. An empty slot ends the probe. | 249 | 351 | 683: 277 → 196 |

Parts that were measured alone:

| Change | Gain, ns a change |
|---|---|
| Four slots at once, with both of their lines prefetched | 2 to 3 on `fields` and `trading`. It had [lost before](table-layout.md), when each lookup waited for its own longer chain. |
| Nine prefetches at even steps over a cell, in place of a loop | 15 on `turnover`, 5 on `records` |
| Prefetching a cell when it is freed, which was there already | 13 on `turnover` |

With 16 changes a record, the first two steps took `fields` from 72 to 49 ns. A record that was not prepared while it waited for its commit, as on the
primary or on a replica that is behind, is now prepared while the records before it are applied.

GCC drops every call of a function that only prefetches, unless it is inlined. That made one version no faster than the old code, and only a profile showed why.

## What did not help

| Try | Result |
|---|---|
| Copying a value and computing its CRC in one loop of two streams, in place of `memcpy` and ISA-L | 6 ns of 200 on `turnover`, and nothing on `records` or `trading`. Not worth a second CRC. |
| A branch that spares an 8-byte patch three of its four words | 3 to 4 ns better on `fills`, 1 to 2 worse on `fields`, and no change on `trading` |
| Prefetching each entry in the loop that probes, or with its other lines | 1 to 3 ns worse |
| Prefetching to the second-level cache only, or not for writing | No better |
| A second copy of the reader's loop, for usual keys only | 3 ns of 88 a check. Not worth the copy. |
| Copying whole records by an inline loop, not `memcpy` | 20 ns a check worse |

## What was costed and not built

**A log that carries hashes.** Hashing a key is now 27 of a patch's 249 instructions. Sending the hash would save those and add 8 bytes to each change, which
every replica must then receive and decrypt. Sending it in place of the key would leave `changes` unable to name keys. A fixed shape for a patch's word would
save about 35 more. So the log is as it was: of a `trading` write's 190 bytes, 118 are values and about 55 are keys.

**A 64-bit check.** Two tables that differ in one value still have equal hashes once in 2^32 times. An entry's header has at most 9 spare bits. Eight more bytes
an entry make 30 million records 13.9 GB, over the limit of 13.8. Bits that are summed but not stored would have to be recomputed from the old value at each
removal, which is the stall that [holes](holes-and-checks.md) removed, and would need a second CRC in each patch.

## Reads

A check has one to four keys, so each loop over one query's keys was mispredicted: twice in the reader, and once more in the benchmark's checking. A group of
about 48 keys is now hashed, probed and copied in flat loops, at one published number. A query whose keys a write has reached tries again by itself. A range of up to 32 bytes
is one load and one store. The benchmark draws and checks in flat loops too, and still checks every byte of every answer.

`table_benchmark`, 64 checks a call, in ns a check:

| Version | Whole | Range |
|---|---|---|
| Before | 244 | 138 |
| With the applier's hash and probe | 271 | 126 |
| Flat loops, and whole records prefetched with no branch | 210 | 106 |

In a lab with 13 readers, a check of whole records took about 285 ns: 27 hashing, 53 probing and prefetching, 86 comparing and copying, and 20 in the rest of the reader.
The benchmark took the other 100: 18 drawing, 53 verifying bytes, and 27 looking up which write each value names.
