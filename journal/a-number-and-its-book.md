# A number and its book

## The problem

Seven bugs (K830 to K832, and K834 to K837) had one cause: a number, a time or a cursor was judged without the history that gives it its meaning.
[K12](bugs/K12-restore-reuses-numbers.md) and [K323](bugs/K323-a-replaced-cluster-reaches-later-numbers.md) had it too. Two books can give one number to two writes, and only dates kept them apart.

## The rules

**What a later decision needs is in a promise or a point.** Those outlast snapshots, truncation and trimming, and every voter has them. The promise has the restore that a founder voted for.
A point has the latest time of any write, and how far promotions have put the numbers ahead of the date.

**What comes from outside is checked against the discarded numbers.**

| Token | Check |
|---|---|
| A number | `table::is_lost`, on nodes, local readers and mirrors |
| A cursor of `LIST` or `FIND` | It is of this book, and nothing was discarded since its page. |
| A cursor of a mirror's listing | It is of the same snapshot. |
| A feed's cursor | It is of this book, and the log did not discard it. |
| A time | The log shows that no earlier write is later. |

`test_history_chains.py` collects numbers and cursors through random chains of faults and moves on real nodes, and offers each again after every step.

## No answer rests on a date

A bare number cannot be made safe in a restored book. Two restores of one backup have the same input but for the date, and neither can hear the other. Random starts only make a collision rarer, since a year at the peak rate uses one 190th of all numbers.
So the book travels with the number, as `book:number` over RESP and as a `SequenceNumber` in the libraries. The table's header names its book, and `Viewer` judges for nodes and local readers alike.

**A bare number is taken only below 2^49.** Every restored book goes on above that, whatever the date, so below it only the first book of a family has given numbers. The rule needs no state.
It also holds for the clusters that earlier releases restored, since the date passed 2^49 in January 2026. A first book reaches 2^49 after 12 years at the peak rate, or 512 promotions, and then needs its book too.

**A restore names the book that it goes on from.** The table keeps those ancestors beside the discarded spans, each with the last number that was taken over. Otherwise a library's number, which now always names its book, would be called discarded for a write that the restore kept.
Hashes, snapshots and `DISCARDS` already covered that entry, so replicas and mirrors got the ancestors with no new code.

**A library adds its book only to the numbers that it was given.** It sends its own without the book while they are below 2^49, so the reads of a cluster that was never restored are the same bytes as before.

### Options that lost

| Option | Why not |
|---|---|
| A restored book takes bare numbers up to its own restore, as first planned | It is wrong for a restore of a restore. The inherited numbers of the middle book may also be those of that one's sibling. |
| Refuse every bare number | It would also tell apart two unrelated clusters, which no promise covers, and stop every program on every cluster. |
| A connection or a library takes a bare number that it gave itself | The program may hold that very number from the other book, which is the bug. It would also fail only now and then, as connections change. |
| Put a hash of the book in the 11 spare bits of a 64-bit number | C and Java would need no edit, but one pair of books in 2,048 would share it. |
| Keep `LIST`'s cursor in 64 bits | It leaves 35 bits for the check. |
| Seal a cursor with the book alone | Two sites share a book, but each orders its keys by a secret of its own. |
| Remove the founding's check of dates, `--ignore-dates` and the `Calendar` | No answer of Tidecast's needs them now. But the promise that a restored cluster's numbers pass the old ones does, and programs such as `ledger.py` key their own records by bare numbers. So they stay. |

### Cost

A program that passes bare numbers is refused after its cluster's first restore. That is every program of a stock client, of C and of Java until it is edited, and those of C++ and Python that store a number as an integer.
A C++ `Reading`, `Query` and `Outcome` are 8 bytes larger. A restore's record has 8 more bytes, and takes one more of the table's 16,384 spans.
A check through the local reader now runs 3,046 instructions alone and 2,435 in a batch of 24. That was over the budgets of 3,018 and 2,398, which were raised. The share of this change was not counted apart from others since those budgets, nor timed on a cluster.
