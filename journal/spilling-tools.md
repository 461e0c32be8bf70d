# Tools that need little memory

## The problem

`export`, `restore`, `layout check` and `changes --backup` each built a whole table, which is about 17 GB for 30 million trading records. An auditor who asks for four keys at 10:31 has no such host. The aim was under 1 GB, with every check kept.

Two checks need all the keys, even for an answer about a few. The state hash sums them all, and a write is left out whole if its patch does not fit any one key.

## Options

| Option | Outcome |
|---|---|
| Keep only the matching keys | Not built. It loses both checks, and does nothing for `restore`. |
| Map the table from a file | Not built. It only renames the memory, and a host without it would thrash. |
| Sort entries and changes into files by their keys' hashes, and replay each file alone | Not built. Its memory is fixed and all its I/O is in order, so it would win on a slow disk. But each misfit costs another pass, and `changes --follow` needs each old value at once. |
| A small real table, which spills users' entries to one file with an index of hashes | Chosen. One mechanism serves all four tools, and a node's own code applies and hashes everything. |

The index keeps 36 bits of each key's hash and no key. A set from Abseil would have taken 604 MB for 30 million keys, by its rule of doubling.

## Measurements

`benchmarks/stored-book KEYS 16 1000000 OLD NEW`, on two cores of a shared 32-core EPYC whose load was 65 to 200. So times varied by a third, and the old program, of `1c949147`, could use both cores. The page cache held the files. Each restore's state hash was right, and both programs printed the same changes.

| Keys | Tool | Old, MiB | New, MiB | Old, s | New, s |
|---|---|---|---|---|---|
| 3 million | `restore --log` | 840 | 285 | 3.2; 1.9; 2.4 | 7.4; 7.3; 8.0 |
| | `changes --backup` | 825 | 270 | 5.3; 3.4; 4.1 | 9.1; 7.0; 7.2 |
| | `export --until-time --prefix` | | 287 | | 3.5; 4.6; 3.6 |
| 30 million | `restore --log` | 7,049 | 642 | 21.9; 21.5; 26.3 | 46.9; 50.2; 50.0 |
| | `changes --backup` | 7,034 | 625 | 16.5; 14.3; 17.4 | 32.2; 34.9; 34.8 |
| | `export --until-time --prefix` | | 576 | | 39.8; 51.3; 49.1 |

With 3 million values of 500 bytes, in one run, a restore took 313 MiB in place of 2,262, and 9.8 s in place of 5.8. So the size of values hardly matters to memory. Thirty million such values were not tried.

An export from a lab took 65 MiB in place of 77 for 130,000 keys, and 131 in place of 361 for 1.3 million. The larger took 1.5, 1.5 and 1.3 s, in place of 1.1, 1.4 and 1.4, and the digests were equal.

## The price

**A large restore takes two to three times as long**, on one thread. Every entry passes through the small table and the file, and each cold key that the log touches costs a system call. If the page cache cannot hold the file, each also waits for the disk. That was not measured, and nothing reads ahead. Small patches of large values took [far longer](bugs/K2146-roll-forward-crawls-on-large-values.md), until they were put off.

At first the index's slots were fetched a whole block ahead, and its searches took 34% of a restore's time. Bursts of 16 and a lower load brought the same functions to under 5%, though part of that wait moved into their callers. On that machine the whole gain was within the noise.
