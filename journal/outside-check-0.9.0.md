# Checking release 0.9.0 from outside

A model that wrote none of the release listed its [promises](../docs/reference/promises.md) and those of the brief. It recorded what clients sent and got back while nodes failed, and judged that record against the list.
It found no loss and no wrong answer. It found [two small limits](#what-it-found) that the manual did not state.

## How the record is judged

The recorder and its judge share no code with the torture. They take only the order of the writes from an archive, and work out every change, answer and explanation again, with their own model of [the commands](../docs/reference/commands.md).
Where a clause could fail for two reasons, the manual does not say which comes first, so the model took that order from the product.

Nine writers send random clauses: three with `ONCE`, three with tickets, and three through the C++ library, two of which are rivals for one name. They resend after failures, replay old requests, and race one ticket on two connections.
Readers use RESP, the local reader, the falling-back reader, the client and a mirror, singly and in batches. Every time is from the machine's one steady clock.

| Promise | How it is judged |
|---|---|
| An acknowledged write is kept, whole and in order | It is in the log at its number, with the model's changes, and some request explains each write of the log. At the end, every key is read on every node. |
| Writes and guards are linearizable | A write comes after every number that anyone had seen when it was sent. Some state within a failed guard's time gives its answer. A connection's writes keep their order. |
| `ADDKEY`, `OVER`, `IF` and `EXISTS` do what the manual says | The model gives the same sums, failures and masks, also for resent copies and `RECEIPT`. |
| `RECENT` passes no write that is decided too late | Some date after the write's first sending gives its outcome. |
| A failed guard is explained | The reply, the library's outcome and the log each have the model's explanation, word for word. |
| No ticket or `ONCE` request is applied twice | Each ticket's write carries a tag, which the log has at most once. At most one copy has an outcome, and every copy of a `ONCE` request has the same. |
| A refused or fenced write is not applied | The log lacks it, and has no write under an earlier claim. |
| Nothing is answered while three standbys are away | No request in such a time has an outcome. |
| A read, each query of a batch, and a group are exact at their number | They equal the model. Nodes give equal hashes at equal numbers. |
| A read is fresh | None lacks a write that any client had seen more than the bound before it began. That covers every acknowledged write. |
| No read is served after 25 ms of silence, or beyond its reader's limit | The primary is frozen, killed or cut off, from all nodes or from some. A silence counts from when that was sure, until it is undone or an election ends. No read's age may be less than the silence so far. |
| `READAFTER` holds, and a connection, a client and a falling-back reader never go back | Each read is compared with the number passed, and with the highest that its reader had. |
| Listings, feeds, mirrors and backups are whole | The first three match the model. A backup has the hash of an earlier one that is rolled forward to it. |
| A switch loses nothing, and a promotion keeps exactly what it prints, with every confirmed write | One record spans both sites. A library that lost a write must write no more. A strict pair's old site runs on, and its reads must stay fresh. |
| No fault ends a node, and all serve again | Every node serves within 30 s of each round of faults, and no log reports damage. |

The faults are kills, crashes, pauses, suspends, handovers, partitions, lost, late, repeated and damaged frames, slow disks, power cuts that drop unsynced blocks, wiped and old folders, removed files, retirements, growth and clean restarts.

## The records

These runs are of commit 03c85ecc, with sleeping nodes on six cores of a busy machine. No promise broke. The 1 ms bound and 64 replicas are still to be run.

| Run | Bound, ms | Acknowledged writes | Served reads | Served over the bound into a silence | Oldest read, ms |
|---|---|---|---|---|---|
| Seven nodes on two networks, with every fault | 10 | 243,109 | 8,426,444 | 11,406 | 8.67 |
| Full tables of 4 MiB that grow, with appliers | 10 | 50,084 | 2,362,236 | 1,466 | 9.12 |
| Silences, with elections after 300 ms | 10 | 41,329 | 2,702,390 | 15,924 | 8.33 |
| A strict pair of sites | 10 | 48,021 | 1,356,123 | 312 | 7.25 |
| A loose pair of sites | 10 | 43,451 | 1,310,020 | 90 | 7.94 |

## The judge finds violations

Each of 47 falsified records was caught, by the check that was meant to catch it. They cover each row above but the last, and not backups. Among them are a read that is 1 µs over the bound, and one that is 1 µs past the 25 ms.
Four faulty builds were each caught in 15 s of faults:

| Build | Caught as |
|---|---|
| A node takes any three voters' answers as their word. | 71 stale reads |
| The word lasts for 37.5 ms. | 112 reads too late in a silence, and 896 ages over 25 ms |
| One ticket in 64 can be spent again. | 22 reports of a write that was applied or answered twice |
| `OVER` rounds down. | 914 writes that no request explains |

## What it found

**`RECENT` can use a date that is slightly ahead.** Twice in 356,000 acknowledged writes, an explanation gave a date that was later than the moment when a client first saw that write's number. The machine had about eight runnable threads for each core.
The primary reads its steady clock, then its date, and keeps the difference. If it is held up between the two, that difference is too large by the delay, and beyond 100 ms the guard fails as `clock`.
So a guard can fail a little early, and never passes late. Reading the clocks in the other order would err on the unsafe side, so the code stays, and the manual now says so. The judge has since allowed such a date, and counts each.

**Silences in quick succession outlast a node's questions.** That [limit](voters-word.md) is by design, and costs only refusals. But the manual did not have it, and now does.

The checker made five mistakes of its own, and those runs are not counted. It did not expect `UNKNOWN` for a used ticket in a `MULTI`, a large integer as a string, or the numbers that a site's events take.
It matched a write to a rival's request that the promotion had lost. And it started grown nodes with their old `memory`, which they rightly refused.

## Not checked

- No run was fast or large. The tables had 5,400 keys, so no snapshot was loaded on several cores, and the 50 µs goal was not measured.
- No date was wrong, so `RECENT` was not seen to fail as `clock`, and the model accepts that answer at any time. `FULL` is judged only as a write that changed nothing.
- The values of reads at numbers that were later discarded are not judged, though their freshness is.
- No record has C, Java or Python, TLS or roles, XDP, imports, exports, `FORGET`, a claim with a token outside the library, a change of layout under load, or a group of several pages.
- No clock was held or slowed, and no table or file was damaged. There was no `confirm_reads`, upgrade, restore, recovery, or third bad disk.
- Everything ran on one machine.
