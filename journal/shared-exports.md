# Exports of a few keys

## The problem

A mirror or an export of 30 keys made a node build a whole snapshot, which `ExcerptWriter` then copied, checked and filtered: 30% of the time in `memmove`, 14% in entries' checks and 7% in CRCs. That was 170 to 270 ns for each key of the table, where a bare comparison of keys in the heap's order takes 6.
At 2.1 million keys on five shared cores, one mirror took 364 ms and 24 took 3.9 s, since a node ran eight at once. A listing took 687 ms.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a group's result exact? | It is the scan of an ordinary snapshot, so the records of that time follow it, and its end waits for the hash. | One `FIND` is exact only up to 1,000 keys, and for one prefix. It would also lack the layouts and the import's marker at its number. |
| What if a group is refused? | The scan goes on through the table, in the same stream. A key may already come twice. | An error would have made mirrors fail during an import, when they used to start. |
| May a scan skip an unwanted key unchecked? | No. It verifies the key by the entry's line sums, which takes two cache lines of eight. | The 6 ns of the bare scan would let damage take a key out of its prefix in silence. |
| May a request join a pass that has begun? | No. A pass through the table starts once requests have stopped coming. | Going round to the start would miss an entry that moves behind the scan meanwhile. |
| What about a slow client? | A shared pass holds each result in memory. One of over 8 MiB starts again alone. | A spool for each request could put the whole table on the disk, many times. |
| When does `LIST` use a group? | Only if the whole listing is one page. | A cursor in a group's order would not hold on a node without that pattern. |

A local reader's `list` still scans, because it lies in the table's layer, beneath the groups. Such a program can call `find`.

## Measurements

These are milliseconds on three busy cores of a Xeon, with no writes. About 35 ms for one mirror, and up to 300 for 100, are the clients' own start, as a table of 3,000 keys showed.

| Keys | What starts | Before | No group | A group |
|---|---|---|---|---|
| 300,000 | One mirror | 86 | 58 | |
| 300,000 | 100 mirrors | 4,512 and 4,420 | 229 and 181 | |
| 2,100,000 | One mirror | 688 | 269 | |
| 2,100,000 | 100 mirrors | | 721 | |
| 7,000,000 | One mirror | | 780 | 40 |
| 7,000,000 | 100 mirrors | | 2,178 and 2,109 | 179 and 198 |
| 7,000,000 | A listing | | 3,674 | 1.2 |

Before, four fifths of those 100 mirrors had spilled onto the voters. Now the replica gave them all. Among stand-ins, the old code's spilled mirrors came out empty and failed the check, so that cell has no figure.

The first run of `benchmarks/feed.py starts` on 32 cores gave no figure. It restarted the replica to change its patterns, and was still waiting for that when its 190 s ended, with the old code too. Its standbys are stand-ins, which have no table to send, which [was the cause](fair-measure.md#a-minute-with-checkpoints).
It now asks one replica for the same keys by a prefix that its pattern covers, and by one that it does not. That form ran once on an idle 32-core EPYC (`83cdf85`), beside 100,000 writes a second. These are milliseconds with 3 million keys.

| What starts | No group | A group |
|---|---|---|
| One mirror | 188 | 32 |
| 100 mirrors | 392 | 244 |
| A listing | 603 | 0.7 |

**At 30 million keys it again gave no figure, so the goal is not shown.** After the load, `lab wait` gave up on the replica, which was still not serving. Its log was not kept, so the cause is not known, and the restart may not have been the first run's either.
Without a group, the pass through the table would by these figures miss its second.
