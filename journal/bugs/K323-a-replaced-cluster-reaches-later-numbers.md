# K323: a replaced cluster can reach the numbers of its replacement

Status: fixed.

## Found by

The design of [numbers after a restore](../numbers-after-a-restore.md).

## How it showed

Restored cluster A opens. Restore B replaces it, is used, and is given up. A is then started again from its own folders, and goes on below B's numbers.
It reaches them after 2^24 writes for each second between the two first starts, which for an hour is 11 hours of writes at 1.5 million a second. Each start of all five voters stands for 4 of those seconds.
From then on, `READAFTER` and `UNCHANGED` take B's numbers for A's. That breaks the promise that no number names two writes. A cluster that was never restored is years of writes away from them.

## Cause

Only a cluster that has never opened skips to the date.

## Fix

Nothing in A's folders tells this from a long power cut, so A still reaches B's numbers. But [a number now travels with its book](../a-number-and-its-book.md), and A refuses B's, and any bare one that may be B's.
The same holds for a restore that begins below a [promoted site](K832-promotion-puts-numbers-ahead-of-the-date.md).

## Test

`test_books.py`, and the `RestoreChain` tests with `TakesNoNumberOf` in their names. Those replaced three marked tests that demanded different numbers, which no rule can give.

## Cost

As for [K12](K12-restore-reuses-numbers.md).

## Tries and wrong guesses

[`date-at-every-start.patch`](../../experiments/date-at-every-start.patch) makes every election by all five voters of a restored cluster skip from the greater of its own number and the median date's.
It ignores a date after 2040, which would use up the numbers for good. In the simulator it closes the case above: after a day's stop, with two of five dates wrong, the day's numbers are discarded. A date that is behind gives today's skip.

It was not taken, because it opens cases that are safe today. These figures come from the real rules, in `RestoreChain`, whose last two cases now guard today's behaviour.

| Case | Today | With the patch |
|---|---|---|
| A is started again after B was given up. | A is below B. | A passes B. |
| After a power cut, three of A's dates are 2 hours ahead. A is lost an hour later, and an earlier backup is restored under right dates. | The restore passes A. | It begins 6.0 × 10^10 below A, which is 11 hours at the peak rate. |
| A and B were restored a day apart, and both still run. After a power cut they start 2 s apart, with right dates. | They stay 1.4 × 10^12 apart, or 11 days. | They are 3.4 × 10^7 apart, or 22 s. |

The first case needs an operator to start a replaced cluster, and `recover` is a safe way to do that. The second needs no mistake in any procedure, and nobody is there to check the dates at such a start. The patch also does nothing for a cluster that was only cut off.

It has two smaller costs, both in [K131](K131-acknowledged-number-called-discarded.md)'s spans, since skips of unequal length form no run. Ten failed starts left 12 spans where today's rule leaves 2, until the patch let each opening discard a failed one's own number.
By reading, an idle power cut still takes a span, and a table with no span of the usual length keeps the old limit of 1,024. The patch solves neither, and the model was not changed for it.

### Skipping a stop's numbers only when they are reached

[`skip-a-stop-when-reached.patch`](../../experiments/skip-a-stop-when-reached.patch) keeps the date of the last record in every point. A cold start notes the numbers of the time for which the cluster was stopped.
A primary that reaches them steps down, and the next opening skips them, but never past its own date. It works in the simulator, where the other `Founding` scenarios still pass. The model was not changed.

These are the hours at 1.5 million writes a second until A uses B's first number, from the real rules in `RestoreChain`. A has written at that rate before its stop too.

| Case | Today | With the patch |
|---|---|---|
| A runs for an hour, and stops for two. B is restored in the middle of that stop. | 21 | Never |
| A and B were restored a day apart. A day later both stop for an hour. | 220 | 220 |
| A runs for 30 days, and stops for an hour. An hour later it is cut off, and B is restored. | 7,355 | 7,344 |
| A runs for an hour, and stops for 30 days. An hour later it is cut off, and B is restored. | 8,074 | 21 |

It was not taken. It closes the case that `recover` already makes safe, and brings the case that has no such remedy from 11 months down to a day.
Every cold start of a restored cluster also costs a later fail-over that nobody asked for, and a second span. And the stop's ends rest on single primaries' dates, where the promise allows two wrong ones.

### Why no rule keeps the numbers apart

**The cluster that was cut off.** B is restored from a backup that may be older than A, so neither knows of the other. Each must therefore keep to numbers that no cluster of another first start can use.
There are 2^29 seconds until 2042 and 2^53 numbers, which leaves 2^24 for each: 11 s of writes. Coarser shares only move the limit, since a year of writes would allow one restore in 33 days.
Skipping along with the date would make two running clusters collide at once. Numbers would have to name their cluster, which needs more than the 53 bits that every client can hold. The libraries and the feed's cursors do carry the cluster's id.

**The cluster that was stopped.** A sees the same folders and dates whether B was restored during its stop, as in the first row, or will be just after it, as in the last.
To be safe in the first it must give up all the numbers of its stop. Those are the very numbers that keep it below B in the last. So any rule that closes the one hastens the other.
