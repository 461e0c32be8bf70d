# Reading a mirror without a lock

## The problem

A [mirror's](mirrors.md) read allocated, and then held one mutex through its cache misses. One thread made 1.16 million reads a second and four made 0.68, with 57% of the profile in the kernel.
Reading the code showed two more locks on that path. The client's record of the numbers that it has shown took one for each new number, and a thread that used two mirrors in turn took one to find its results.
The roofline is two dependent misses, for the slot and the entry.

## Options

| Option | Verdict |
|---|---|
| One version for the whole mirror | At a million writes a second the writer is nearly always inside a write, so readers would starve. It was not built. |
| A lock with a flag for each reader | Readers would scale, but each write would wait for all of them, and for one that has lost its core. It was not built. |
| Two copies, changed in turn | It doubles the memory and the cost of a write. It was not built. |
| **A number for each of 4,096 stripes, as in the table** | It was taken. A reader meets only the writes to its own stripes. |

Unlike the table, a mirror gives memory back to the system. So each reader also counts itself on a line of its own, and the writer closes that gate for the rare steps that unmap or replace something. That costs a read two uncontended atomic operations.
A read that fails 16 times takes the writer's mutex, since one of 256 busy keys might otherwise never end. That is the only lock left, and no read allocates once its thread has met its sizes.

## Measurements

`benchmarks/feed.py readers` ran once with each on a quiet 32-core EPYC, with values of 400 bytes, keys drawn evenly, and every answer checked. These are millions of reads a second on one thread / on four, and then on four in batches of 64.

| Keys | Writes a second | The mutex | Stripes |
|---|---|---|---|
| 210,000 | 1 | 1.27 / 0.55 | 1.07 / 4.31; 11.3 |
| 210,000 | 500,000 | 0.78 / 0.35 | 1.07 / 4.15; 9.5 |
| 2,100,000 | 1 | 0.97 / 0.42 | 0.99 / 3.76; 9.6 |
| 2,100,000 | 500,000 | 0.51 / 0.24 | 0.83 / 3.50; 9.0 |

So it scaled, but a lone read took about 1 µs, and in one case more than under the mutex. It had three misses in a row, for the slot, the entry's head and the rest of its value, and a walk of the page tables.
The value's lines are now fetched together with the head, by the size of the last value, and a mirror of over 32 MiB asks for huge pages. The benchmark had also missed the cache in its own table of keys, and now spells each key.
With those three changes (`83cdf85`), one more run on such a machine met the 5 million in every case. The third change mends the instrument, so part of this gain is not the product's.

| Keys | Writes a second | One thread | Four | Four, with two keys a read | Four, in batches |
|---|---|---|---|---|---|
| 210,000 | 1 | 2.26 | 8.87 | 6.02 | 15.4 |
| 210,000 | 500,000 | 2.08 | 7.82 | 5.25 | 12.4 |
| 2,100,000 | 1 | 2.16 | 8.16 | 5.68 | 14.9 |
| 2,100,000 | 500,000 | 1.60 | 6.76 | 4.29 | 11.9 |
