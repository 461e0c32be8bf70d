# A number and its book

## The problem

Seven bugs (K830 to K832, and K834 to K837) had one cause: a number, a time or a cursor was judged without the history that gives it its meaning.
[K12](bugs/K12-restore-reuses-numbers.md) and [K323](bugs/K323-a-replaced-cluster-reaches-later-numbers.md) have it too. Two books can give one number to two writes, and only dates keep them apart.

## The rules

**What a later decision needs is in a promise or a point.** Those outlast snapshots, truncation and trimming, and every voter has them. The promise has the restore that a founder voted for.
A point has the latest time of any write, and how far promotions have put the numbers ahead of the date.

**What comes from outside is checked against the discarded numbers.**

| Token | Check |
|---|---|
| A number | `table::is_discarded`, on nodes, local readers and mirrors |
| A cursor of `LIST` or `FIND` | Nothing was discarded since its page. |
| A cursor of a mirror's listing | It is of the same snapshot. |
| A feed's cursor | It is of this book, and the log did not discard it. |
| A time | The log shows that no earlier write is later. |

`test_history_chains.py` collects numbers and cursors through random chains of faults and moves on real nodes, and offers each again after every step.

## What is left: no answer rests on a date

A bare number cannot be made safe in a restored book. Two restores of one backup have the same input but for the date, and neither can hear the other. Random starts only make a collision rarer, since a year at the peak rate uses one 190th of all numbers.
So the book must travel with the number. The steps are these.

1. Every command that takes a number also takes `book:number`, and refuses another book's.
2. The table's header names its book, for local readers.
3. Each library's outcomes and readings give a token that holds both, with a text form, and its reads, guards and waits take one. The local reader and mirrors take it too.
   A library must not add its own book to a bare number that a program passes, since that would vouch for a number which it never saw.
4. A restored book refuses a bare number that is above its restore. A book that was never restored goes on taking them, and so does a restored one for the numbers that it inherited.
5. The founding's check of dates, `--ignore-dates` and the `Calendar` can then go.

Only step 1 is built, in `resp/sequence_word.cpp`. Step 4 closes both bugs, and must come last: from then on a program that passes bare numbers stops at its first restore, so it needs the tokens and an upgrade step first.
