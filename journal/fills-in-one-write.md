# Fills in one write, a guard on the time, and explained guards

## The problem

A model built a trading day on 0.8.0, as a new user would, with seven sleeping nodes on three busy cores.

- A hot position with an average price took 1,300 to 1,600 fills a second, by reading and then guarding, against 272,000 for three plain sums. One fill needed 36 tries.
- With 1% of orders already swept, a refused fill failed all those behind it, and the rate fell from 90,000 to 26,000.
- After a pause of the voters, a reservation was applied 5.1 s late under a rule of 1 s, since the rule used the gateway's clock.
- A rejected order's whole record was `guard 6 limit`, so `changes --key` never found it.

## ADDKEY and IF

`ADDKEY` is two or three steps of the draft, as `ATMOSTKEY` was two. A skipped step has no effect, just as a step of a failed write has none, so the shards and the closer needed no change.

One shortcut did break. The draft took a second `DEFAULT` or `REMOVE` of a key in one write for idle, which is wrong if the first is skipped. Without that fix, 11 of 26 seeded runs against the model fail.

| How a resent copy learns what was skipped | Cost |
|---|---|
| It does not | A client's logic would differ after a fail-over. |
| A wider receipt | Each name's 143 KiB would grow by half, for every client. |
| **The receipt's ten spare bits** | A write may have only ten `IF`s. The fullest fill that we wrote has four. |

A write that skipped needs the mask in its item. A named `once` would have ended the replica's run of receipts at each such write, so it got a form of 13 bytes that names nobody.

## Explanations

The sequencer writes one item, which goes both into the log and, beside the outcomes, to the server thread. A batch's log may be no longer than its requests, so an `EQUALS` keeps only the 32 bytes with the first difference.

A receipt has 44 spare bits after a failure, and a value needs 54, so a resent copy gets no explanation. Giving it only the key was rejected: for `ATMOSTKEY` the receipt cannot say which key was missing. Failures without `ONCE` take no number, and are still not logged.

RESP clients ask with `CLIENT EXPLAIN`, since programs compare the whole text of `GUARD`. In Python the two new members are no items of the tuple. They were at first, and two of our own tests that compare an outcome with five values failed.

## RECENT

The date is read as the sequencer evaluates the batch, and not as the batch is admitted, since it can wait in between.

| Where the other voters' dates come from | Verdict |
|---|---|
| Confirmations | They are on the commit path. |
| Probes | The primary cannot tell a late probe from a slow clock. |
| **Echoes of beacons** | They have a round trip, and every voter collects them, so a new primary already knows. |

The date needs two voters that agree, which is stricter than having no majority against it. "Gone back" is judged by the latest date that they agreed on, and not by the log's latest stamp. One write stamped a year ahead by one bad clock would otherwise have failed every `RECENT` for a year.
The simulator makes no `RECENT` write, since its dates run 2,000 times too fast.

## What it costs

Instructions for a `trading` write in a batch of 24, from `benchmarks/instructions.py`:

| Stage | Before | At first | Now |
|---|---|---|---|
| Parse and draft | 3,672 | 3,713 | 3,684 |
| Decide | 3,047 | 3,057 | 3,057 |
| Reply | 82 | 87 | 81 |
| Apply | 1,898 | 1,901 | 1,901 |

The draft's share came back by testing for the new verbs once, in the branch that `FORGET` already had.

Thousands of fills a second from eight writers, in three rounds of `benchmarks/fills.py`. Five sleeping nodes and the writers shared two busy cores of a 2.8 GHz Xeon, so only the ratios mean much. No fill was refused, and the book matched a replay.

| Each fill | One position | 100,000, skewed |
|---|---|---|
| Adds three plain sums | 86, 116, 94 | 61, 75, 79 |
| Keeps the average price of a position that stays long | 77, 94, 96 | 62, 47, 58 |
| Keeps that of a position that may change sign | 24, 23, 27 | 20, 22, 19 |
| Adds the sums, and removes its order | 47, 56, 55 | 51, 48, 57 |
| Keeps a long position's average, and races a sweeper for its order | 28, 29, 32 | 27, 31, 35 |
| The same for a position that may change sign | 14, 15, 17 | 14, 15, 16 |

On those cores, the [tutorial's](../docs/guide/tutorial.md) gateways approved an order in 574 to 652 ns, as the medians of 25 runs.

The aim was half that of plain sums. On one position that stays long, as in the trading day, averages ran at 0.81 to 1.01 of it. With an order and a sweeper they ran at 0.51 to 0.59 of sums that remove an order too, and at 0.25 to 0.34 of bare sums.

**A position that may change sign misses the aim,** at 0.20 to 0.28. It takes three `IF`s and a spare field, because one of its three cases has two bounds. That is 740 bytes of encoded request against 160, and on two starved cores the rate followed those bytes: every thread's time rose alike, and drafting and parsing were under 4% of the samples. Disks in memory changed little. It has not been timed on polling cores, and [the manual](../docs/performance.md#fills) has the rates on quiet ones.
