# What each safeguard against damage costs

**Problem.** Release 0.6.0 verified all that decides a write, and carried about half as many writes as 0.5.1. Nobody knew which safeguard had cost what.

A throw-away build had a switch for each, and the variants took turns within four saturated labs, about 25 times each. The labs had 8 replicas and 1 million keys,
on a 32-core EPYC of family 25. Each row that starts with "No" removes one more safeguard. The figures are medians, and the last four columns are busy ns a write.

| Variant | Million writes/s (range) | Sequencer | Node thread | Standby | Replica |
|---|---|---|---|---|---|
| 0.5.1, in two other labs | 1.85 to 1.97 | 270 to 358 | 317 to 369 | 473 to 506 | 378 to 469 |
| 0.6.0 | 1.02 (0.96 to 1.18) | 885 | 653 | 845 | 644 |
| No walk ahead of a batch for its large entries | 1.30 (1.13 to 1.38) | 676 | 515 | 713 | 619 |
| No check of whole entries, or its prefetches | 1.46 (1.40 to 1.51) | 464 | 392 | 650 | 602 |
| No checks in puts and removals, and no subtotals | 1.59 (1.55 to 1.64) | 447 | 383 | 595 | 554 |
| No shadow | 1.79 (1.72 to 1.87) | 367 | 378 | 543 | 481 |
| That, and followers only decode | 2.14 (2.11 to 2.56) | 436 | 395 | 327 | 251 |
| **What was chosen** | 1.37 (1.30 to 1.46) | 609 | 430 | 683 | 593 |
| That, without the shadow | 1.52 (1.42 to 1.61) | 540 | 421 | 608 | 536 |

- The walk cost about 210 ns. Once a table had one large value, it read every clause, on lines that another core held, and looked up each key with no prefetch.
- Whole entries cost another 210 ns, mostly in waiting for 25 lines a write, where 0.5.1 read 8.
- The checks in puts and removals cost a follower about 50 ns, mostly because their lines were not prefetched.
- The shadow costs each writer 50 to 80 ns. Subtotals, parity and twins were within the noise.
- The node thread verifies nothing. Its rise went away with the sequencer's checks, so it was probably the fixed cost of more turns.

## What was chosen

A clause verifies only the part of a large value that it uses, so the walk could go. Puts and removals prefetch what they verify. Sums use 256-bit AES where the processor has it,
which saved the sequencer 26 ns (12 to 40). Line sums later extended the first rule to small values.

| Instead | Why it lost |
|---|---|
| No shadow | It gains 11%, but old lines would then decide writes. |
| A sealed `memfd` in place of the shadow | No seal stops a flipped bit. The table could not be kept over a restart, readers would need a socket, and huge pages took 3.8 s a GiB. |
| The shadow in a private index | It lowers an applier's floor by 5 to 32 ns for three times the memory, and the sequencer gains nothing. |
| Verifying on the client threads | Drafting went from 278 to 632 ns. The sequencer still took 454, against 416 with line sums. |
| A check inside each line | A 400-byte record would grow by 18%, and an old line would pass its own check. It was not built. |
| AVX-512 | It saved no more than 256 bits did, and slowed a range read from 207 to 227 ns. |

No cheaper check reaches 3 million writes a second. That needs the table split by key over several threads.

## The tests that it replaced

Two tests required that large values be verified whole, a megabyte in a turn and once for a batch. Their purpose was to bound one turn's work.
`LargeValues.AreNotReadBeyondTheBytesThatAClauseNames` now requires that the rest is not read at all. As first written, it damaged one byte and tried three kinds of clause, which was less strict.
It now damages every line after the first 4 KiB, and tries guards, changes, removal and shrinking. A test in `damage_test.cpp` requires that damage to a byte which a clause does use stops it.
