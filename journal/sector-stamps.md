# Telling damage from a torn write

## The problem

After a power cut, a voter drops a last batch that it cannot read, since the write may have been under way. If that batch was in fact synced and damaged later, the voter forgets writes that it confirmed ([K171](bugs/K171-last-batch-passes-as-torn.md)).
[Parity](log-parity.md) covered one bad block. With two, a probe on 0.8.0 lost nothing when two voters were damaged, and lost an acknowledged write in silence with three. The promise was worse: after any crash, one bad block took back a vote.

We had a proof that no reader can tell. It assumed that a torn block may hold anything. But a disk writes a sector whole or not at all, so a torn write leaves sectors as they were, and most damage does not. etcd relies on the same fact, and calls a record torn only if a sector of it is zero.

## The options

| Option | Result |
|---|---|
| Sync a note of the batch before confirming it | It was built earlier, and took the median acknowledgement from 9 to 25 ms to 29 to 51 ms. |
| Name each batch in the next | It exists, and cannot help the last. |
| Call a batch torn only if a sector is zero | Padding and users' values have zero sectors, and a reused segment has none. Zeroing segments first would double the writes. |
| Sums of the sectors in the header | They show which sector is wrong, and not whether it is old. |
| A stamp in each sector | Chosen. An old sector is sound with another tag, or zero. |

## The design

Each sector ends with a tag and a CRC that covers its content, the tag and its place. The CRCs replace the batch's checksum, and show which block the parity must rebuild, where each used to be tried in turn.
The writer copies, sums and XORs a block while it is in the nearest cache, so one pass over the batch replaces three. It sums the ring's bytes, and checks the records' own sums afterwards, so that a stamp vouches for no damage in memory.

The promise uses the same code: each of its two slots is a stamped block and its parity. So a vote now survives one bad block, and two are reported. Its label stays a plain one, so that an older release says that the version is newer, and does not advise an empty folder.
A slot's tag is random. The count of saves would not do, since two torn tries at one save could then mix.

A segment of an earlier format is removed and never reused, since its old bytes would look like damage.

## What it gives up

A write that leaves noise in two blocks and no sector unwritten before them is the same bytes as damage, so one of the two verdicts had to go. Such a voter now refuses to start, where it used to drop the batch. Noise in one block, as where a disk loses power in mid-sector, never stops a start.
`CrashTest` used to fill any number of sectors with noise, and four of its four seeds failed, as they had to. The tests of power cuts still tear in that way. Only if a start calls the copy damaged do they make it again with noise in one block of each write, and that copy must start. Two cuts in a row [could add up](bugs/K1521-noise-of-two-power-cuts.md).

Damage that zeroes sectors in two blocks, or a disk that forgets a write, still looks torn. `last-batch` finds that after a mere crash, so it stays, and its tests now stage that damage. What is left is the limit in the fault model.

## What it costs

The log takes 1.6% more room, and no further sync. A save of the promise writes 8 KiB in place of 4.

This is the log thread's CPU time to encode and check one batch from a ring of 32 MiB, in microseconds. Each figure is the median of 15 rounds, in three alternating runs on busy cores of a Xeon.

| Records | 0.8.0 | Stamps, first try | Stamps |
|---|---|---|---|
| 500 bytes | 0.73; 0.75; 0.73 | 2.1; 2.0; 2.4 | 1.7; 1.8; 2.6 |
| 16 kB | 3.2; 3.3; 3.4 | 5.4; 5.5; 5.2 | 4.5; 4.5; 4.6 |
| 400 kB | 60; 70; 78 | 120; 105; 99 | 60; 71; 105 |
| 2 MB | 485; 437; 843 | 654; 582; 576 | 350; 356; 622 |

The first try lost its time in the copy, because GCC turns a `memcpy` of 504 bytes into `rep movsq`. The C library's `memmove` does better.
ISA-L sums 504 bytes in 34 ns, and 512 in 15 ns, and XXH3 took 83 ns. Summing the whole copied sector would thus save 3% of a core at 800 MB/s, but would vouch for the copy and not for the source, so it was not built.

`disk_benchmark FOLDER 100000 400 RATE 2s` ran alternately on both builds, on a machine with a load of 75 to 150 and a disk that others shared. The stamps' medians are worse, but the runs of one build differ by more than the builds do. So these figures neither show a cost nor rule one out, and should be taken again on a quiet disk.

| | 0.8.0 | Stamps |
|---|---|---|
| Top rate, MB/s | 411; 434; 465; 379; 330; 263; 366; 323; 374 | 363; 434; 309; 381; 328; 293; 258; 303; 334 |
| Median wait at 20 MB/s, ms | 2.9; 3.2; 3.1 | 4.4; 3.4; 4.5 |
| Restart after the top rate, s | 1.0 to 3.3 | 1.1 to 2.5 |
