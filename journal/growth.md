# Growth with no restart, and a quicker restart

## The problem

In 0.8.0 a larger `memory` made a node load its table again, since the index is sized by it. That takes 9 to 49 s for 30 million keys, so 10 to 52 minutes for 64 replicas in turn.
A clean stop and a warm start each copied the table on one thread. On 2.5 GB the stop took 0.63 s of CPU, the start 0.94 s and learning the shadow 0.10 s.

## How to grow

| Option | Verdict |
|---|---|
| Grow the index under its readers | Not built. It touches every read, the stripes, the shares and the shadow, for an estimated 1,500 lines. |
| Replicas that hold a part of the keys | Not built. It is an estimated 2,200 lines, and a new way to call a key missing. |
| Lay the table out for a ceiling, and reserve only `memory` | **Built.** No reader and no write changes. The heap's limit becomes an atomic that only rises. |

The heap already reused every free page before it took a new one, so its limit alone keeps it within the reserved pages. A unit test counts the resident pages of a table that is full of every size.

`table_benchmark 4000000 TIMES` gave these nanoseconds, in three runs in turn on one core of a Xeon of 2.8 GHz. Compilers filled the other cores, which the first run shows.

| Ceiling | MiB | A check | In batches of 64 | A new key | A patch | A listed key |
|---|---|---|---|---|---|---|
| None | 2,046 | 1,028; 699; 754 | 635; 406; 403 | 675; 405; 385 | 678; 468; 443 | 422; 364; 331 |
| Twice | 2,134 | 1,083; 733; 781 | 689; 405; 423 | 644; 409; 428 | 662; 448; 460 | 532; 336; 346 |
| Four times | 2,306 | 854; 805; 810 | 514; 446; 452 | 855; 467; 546 | 711; 480; 502 | 683; 464; 481 |

On a quiet EPYC, with the three side by side:

| Ceiling | A check | In batches of 64 | A new key | A patch | A listed key |
|---|---|---|---|---|---|
| None | 544; 611; 538 | 256; 304; 263 | 381; 374; 378 | 348; 400; 368 | 110; 153; 129 |
| Twice | 520; 634; 527 | 253; 312; 255 | 381; 386; 375 | 326; 429; 350 | 112; 180; 138 |
| Four times | 534; 655; 541 | 263; 292; 274 | 394; 397; 385 | 340; 422; 360 | 173; 232; 193 |

So twice costs reads and writes no more than the noise, and a listing about 7%. The guess was that a listing would slow in proportion to the ceiling. In a full table, the misses on the entries outweigh the empty slots.

`benchmarks/growth.py --tries 1 --seconds 19` added 4 GiB to one replica in 2.4 to 3.1 s, beside 100,000 `trading` writes and as many reads a second. That replica refused reads for 0, 0.4 and 0.1 ms, against 0, 0.7 and 0 in as long with no growth.
Meanwhile the most that another node refused was 0, 2.6 and 3.2 ms, against 2.0, 2.2 and 0 in as long with no growth. They share that machine. Three runs cannot tell those apart, and no primary's growth was timed.

### What else had to follow

- **Linux kills a process sooner than refuse it a page,** and a sealed memfd takes no punched hole. So the node compares what it lacks with `MemAvailable` and with each control group, before it starts and after every 32 MiB. Another program can still take the memory between two looks.
- **A snapshot's preamble** tells tools how large a table to make, and is written first. A snapshot that spans a growth could outgrow it. A checkpoint has its end in its label, so that corrects it. A backup is a stream, so it fails. Writing the ceiling there would have made `restore` ask for twice the memory.
- **The groups** count their trees for the ceiling, and the further roots come on top of `find.memory`. Otherwise a ceiling of 24 times would leave room for nothing but roots.
- **`configure`** keeps a ceiling while `memory` grows under it. Doubling it at each run would have cost every node its kept table at its next restart, long after the growth.
- The log's ring keeps the size that it started with. It stops following `memory` at 1 GiB anyway.

## How to copy

Handing the memory to the next process would need the write seal dropped, and that seal is all that protects local readers from old pages ([K204](bugs/K204-entry-outside-the-hash.md)). So the copies stay.

A probe copied 2 GiB between a memfd and a tmpfs with huge pages, on three cores of that busy machine. These are its best seconds.

| Copy | Wall | CPU |
|---|---|---|
| To the file with `pwrite`, on three threads | 0.99 | 1.03 to 3.5 |
| The same, with a file for each thread | 0.30 | 0.88 |
| To a mapping of the file with `pread`, 16 MiB at a time | 0.33 | 0.99 |
| The same with stores that pass the cache | **0.23** | 0.69 |
| Back with `pread`, 2 MiB at a time | 0.97 | 1.32 |
| The same, 16 MiB at a time | 0.60 | 1.51 |
| The same with stores that pass the cache | **0.49** | 1.21 |

A tmpfs file takes one `write` at a time, so threads gain nothing there. A file for each piece is as quick as a mapping, but gives an operator 32 files. Small steps back take less CPU and more time, most likely because each `MADV_COLLAPSE` waits for the other cores.
With a mapping, a program that truncates the file in mid-copy ends the node with SIGBUS. That is as safe as any crash, and the file is read-only even to its owner.

A stop skips all beyond the heap's and the groups' highest pages, where it used to read them to find zeros. The shadow is learnt on every core, and its digest is XXH3 in place of a chain of CRCs. Those three were not timed apart.
In a profile, the kernel's zeroing of new pages and the copy itself were over four fifths of the node's time, and all of the node's own code under 3%. So what is left falls only with more cores.

## What it gained

`benchmarks/restart.py` ran the old and the new code in turn, on 8 cores of that EPYC. These are seconds for a start and a stop together.

| Keys | Old | New | Old CPU | New CPU |
|---|---|---|---|---|
| 4 million | 1.23; 0.73; 0.76 | 0.43; 0.59; 0.42 | 1.5; 1.0; 1.1 | 1.6; 2.6; 1.5 |
| 30 million | 5.44; 4.95; 4.38 | 2.46; 2.61; 1.85 | 7.9; 7.2; 6.4 | 15.0; 17.8; 12.0 |

With a ceiling of 26 GB and 16 cores, the 30 million keys took 2.00, 1.99 and 1.78 s.
The estimate of 11 s for the old code was of a slower machine. The new code takes twice the CPU: a mapped file is zeroed before it is written, and the threads likely wait for memory, since 16 cores gain little over 8. A node with one or two cores may be slower than before, which was not measured.
On three cores of the busy Xeon, 4 million keys took 3.8, 3.3 and 2.7 s before, 1.7, 1.4 and 1.9 with `pread`, and 1.3, 2.1 and 1.5 with stores that pass the cache. So those stores gained only in the probe, and 30 million keys would miss 4 s there.
