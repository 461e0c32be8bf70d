# Line sums, and a table split by job

## The problem

Release 0.6.0 verified the whole entry for each clause and each read. A `trading` write then took the sequencer 25 lines of the table, where 0.5.1 took 8. Fetching those alone takes 248 ns, against 143 for the lines that a write uses.
Large values had a second mechanism, subtotals, and the sequencer a third, `Verifier`. `Table` had 69 public methods in six files.

## Options

| Design | Result |
|---|---|
| A check inside each line | Not built. Records grow by 18%, and an old line passes its own check. |
| Verifying on the client threads | In a prototype, drafting went from 278 to 632 ns, and deciding took 454, against 416 with line sums. |
| An array of sums beside the heap | Not built. It adds a page to each change, as the shadow does for 50 to 80 ns a write. |
| Eight sums before every entry | The prototype. The smallest cells grow by 17%, so 30 million keys would pass 15 GB if costs stay, and large values still need subtotals. |
| **Sums before the entry, in at most a twelfth of its cell** | Chosen. It serves every size, and replaces subtotals and `Verifier`. Costs, checks and hashes stay. The file for 30 million keys grows from 13.8 to 14.9 GB. |

## Each change

These are instructions for a write or a check, in batches of 24, by `benchmarks/instructions.py`.

| Step | Deciding | Applying | Whole read | Range read |
|---|---|---|---|---|
| Before, inferred from the budgets | 4,255 | 1,715 | 3,494 | 3,013 |
| Line sums | 3,782 | 1,910 | 3,698 | 2,452 |
| The split into `Store`, `Index`, `Allocator`, `Publisher` and `Rollback` | 3,798 | 2,000 | 3,698 | 2,452 |
| The same, after the sequencer's rewrite | | 1,969 | | |
| A one-block patch for a word, and a CRC for each run of slots. They were not counted apart. | | 1,786 | | |

`path_benchmark` gave these ns, with a million keys in 4 KiB pages, on a very busy machine. Each pair of rows took turns.

| Build | Deciding | Applying | Whole read | Range read |
|---|---|---|---|---|
| Before | 683, 667, 635 | 367, 395, 369 | 672, 722, 666 | 628, 665, 612 |
| Line sums | 470, 545, 617 | 416, 478, 562 | 757, 855, 924 | 540, 605, 645 |
| Before, again | 666, 887, 780 | 379, 574, 499 | 690, 1,043, 927 | 637, 973, 847 |
| All steps, with the rewritten sequencer | 486, 533, 452 | 459, 490, 410 | 819, 848, 755 | 591, 616, 537 |

So deciding and range reads gain. **Applying and whole reads do not**, and applying stays far from its floor of 150 to 220 ns. In a profile, its prefetch loops took nearly twice as long as its patches, which suggests page walks.
Two things were not tried: copying and summing a whole value in one pass, and spreading the applier's prefetches among its changes.

## Closing holes for a large write

In a full heap of small orders, half of them removed, one write of four 250 kB values closes about 5,000 holes. Each waited for several misses in turn. The allocator now fetches ahead, and verifies an entry in the pass that moves it.
`table_benchmark` gave 1,672 to 2,107 µs for 0.6.0, and 619 to 732 µs now. The work is still in proportion to the write's size, so a host half as fast would pass 1 ms.
Closing holes between writes was not built, since a move needs a write's number to warn readers.

## A wrong guess

A put or a removal does not use the old value, so at first it verified only the head, which saved 51 instructions a write. Six simulator tests then failed: a put overwrote their damage, and nobody ever learned of it. Small entries are again verified whole before they are replaced.
