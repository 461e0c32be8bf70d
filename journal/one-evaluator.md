# One evaluator, over a batch's slots

**Problem.** The sequencer had every guard and every change twice: for [drafts](deciding-in-place.md), and over an overlay for all that a draft could not express.
A write that failed was checked both ways, so a storm of refusals halved the rate. Neither way could run on several threads, since both read the table between one write and the next.

**What was chosen.** A draft now expresses every write, and the sequencer makes [three passes](../docs/design/primary.md#drafts) over a batch. `UserKeys` reads the slots and makes the changes.
`Evaluator` works from the findings alone. `ClientNames` has the `ONCE` records. The overlay, the lists of cache lines and batches without a draft are gone.

This is the form that deciding on several threads needs: each would read its own slots, all would replay the batch, and each would make its own changes.
Overlapping ranges, `EQUALS`, `DEFAULT` and `FULL` need no fallback, because a step is linked to the earlier changes of its key. Three things still need the table up to date in mid-batch:
a claim, a forget or a new page of receipts; the look at the import marker when a key is missing; and a put in a write that differs from its draft, which is compared with the old value.

## Figures

A throw-away benchmark drafted on one core and decided on another, with 1 million keys in huge pages and six batches queued (16 if they were small). The builds took turns slice by slice,
on a busy EPYC of family 26. So compare the runs of one row in their order, and not one row with another. The figures are ns a write, and the first column is the sequencer of 0.6.0 in a later tree.

| Deciding (writes in a batch) | As in 0.6.0 | With line sums | One evaluator | Gain on 0.6.0 |
|---|---|---|---|---|
| `trading` (24) | 804, 995, 741 | 409, 428, 438 | 402, 453, 425 | 1.7 to 2.2 |
| 70% on one account (24) | 857, 768, 536 | 435, 424, 353 | 385, 373, 311 | 1.7 to 2.2 |
| 90% of fills refused (24) | 1,110, 1,225, 894 | 788, 828, 640 | 394, 417, 380 | 2.4 to 2.9 |
| Ten adds (12) | 1,802, 2,606, 1,535 | 881, 1,046, 864 | 801, 938, 704 | 2.2 to 2.8 |
| Turnover of ten keys (4) | 3,832, 3,909, 3,181 | 3,037, 3,365, 2,352 | 2,798, 2,778, 2,183 | **1.4 to 1.5** |
| `trading` (1) | 1,229, 1,449, 2,019 | 955, 1,080, 1,449 | 791, 872, 981 | 1.6 to 2.1 |
| The same, with nothing queued | 2,038, 1,580, 2,043 | 1,583, 1,276, 1,532 | 1,340, 1,130, 1,314 | 1.4 to 1.6 |
| Drafting `trading` (24) | 197, 259, 195 | 189, 243, 176 | 172, 234, 148 | 1.1 to 1.3 |

| Instructions a `trading` write, by Callgrind | As in 0.6.0 | With line sums | One evaluator |
|---|---|---|---|
| Deciding, in a batch of 24 | 4,166 | 3,270 | 2,897 |
| Deciding, alone | 7,725 | 6,794 | 5,489 |
| Drafting, in a batch of 24 | 1,384 | 1,301 | 1,079 |

Saturated labs of 8 replicas took turns on the same machine. With line sums they carried 1.96, 1.97 and 2.14 million writes a second, and the sequencer took 490, 505 and 467 ns.
With one evaluator they carried 2.16 and 2.41 million, at 452 and 382 ns. A standby limited the last. The host withheld 0.1 to 4.9% of the time.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Slots and links in place of lists of lines: drafting | 173, 173, 179 ns | 153, 160, 163 ns |
| The same: deciding | 417, 410, 396 ns | 416, 426, 433 ns |
| No branches in short copies, and no comparing of keys that are known to differ: drafting | 201, 161, 187 ns | 180, 137, 184 ns |
| The hasher is compared by `memcmp`, and a connection's claim is remembered: a batch of one | 6,911 instructions | 5,672 |
| Only a word's last patch in a batch is made: one account | 456, 461, 425 ns | 475, 433, 420 ns |
| Short drafts are fetched at once: batches of two | 649, 679, 592 ns | 621, 664, 565 ns |
| One loop reaches all of a batch's pages, and a patch follows no link | 448, 391, 469, 411 ns | 441, 353, 470, 394 ns |

So numbering the slots costs the client threads less than the lists that it replaced. Making only the last patch is within the noise, though it saves 73 instructions a `trading` write.

## What failed

| Try | Without | With |
|---|---|---|
| Reaching the next batch's pages one at a time, between slots | 416, 426, 433 ns | 517, 505, 509 ns |
| Hashing all keys in a pass of their own: drafting | 180, 137, 184 ns | 199, 141, 195 ns |
| [A patch of one block for an int64](../experiments/one-block-patch.patch), which saves 137 instructions | 441, 353, 470, 394 ns | 439, 400, 464, 417 ns |
| The same, for ten adds | 929, 930, 917 ns | 887, 892, 869 ns |

I had expected spread prefetches to hide the page walks. But a prefetch that misses the TLB holds up the instructions behind it, so only walks that are close together overlap.
Fetching each entry again six slots ahead made no difference on this processor. It stays because family 25 [needed it](deciding-in-place.md#each-step).

## Where the rest goes

The memory floor is about 150 ns, and release 0.5.1 ran 1,605 instructions. Neither is reached. With 20,000 keys, deciding still takes about 390 ns, so it is bound by work, not by memory.
Of the instructions, reading and verifying slots takes 850, patches with their undo notes 700, puts and removals about 650, and evaluating 350.

The design has a cost. On one core with those few keys, the old code took 318, 400 and 341 ns, and this 364, 396 and 396, before the last change above.
The old loop probably hid its guards behind the latency of its sums.
