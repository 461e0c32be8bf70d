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

**Every promise that was judged held in these twelve runs of commit c7bb5c28,** after the last fix. Each had 20 to 130 s of faults.
The runs at 1 ms had a quiet machine of 32 cores, and polling nodes unless the row says otherwise. Those at 10 ms had sleeping nodes on six cores of a busy one. Each pair of sites was 30 ms apart, and ended in a promotion.

| Run | Bound, ms | Acknowledged writes | Served reads | Served over the bound into a silence | Oldest read, ms |
|---|---|---|---|---|---|
| 64 replicas | 1 | 335,111 | 7,385,959 | 4,068 | 0.78 |
| 64 replicas, only silences, with elections after 300 ms | 1 | 128,182 | 3,315,063 | 11,644 | 0.77 |
| Seven nodes, with every fault | 1 | 412,139 | 5,704,240 | 16,191 | 0.90 |
| Seven nodes, only silences, with elections after 300 ms | 1 | 258,226 | 3,195,555 | 31,152 | 0.90 |
| Full tables of 4 MiB that grow, with two sequencers | 1 | 187,717 | 2,461,681 | 9,058 | 0.83 |
| A loose pair of sites | 1 | 186,163 | 2,812,789 | 6,146 | 0.79 |
| A strict pair of sites, with sleeping nodes | 1 | 176,454 | 1,431,155 | 748 | 0.55 |
| Seven nodes on two networks, with every fault | 10 | 230,742 | 7,258,924 | 5,254 | 8.97 |
| Full tables of 4 MiB that grow, with appliers | 10 | 38,614 | 2,713,193 | 0 | 9.14 |
| Only silences, with elections after 300 ms | 10 | 35,304 | 2,021,931 | 14,930 | 8.66 |
| A strict pair of sites | 10 | 89,628 | 2,693,832 | 702 | 8.41 |
| A loose pair of sites | 10 | 74,695 | 2,386,951 | 557 | 8.28 |

A read is as old as the time since a client first saw a write that it lacks. The other figures here are of the seven runs at 1 ms.

- **Faults:** 252 silences, 162 handovers, 129 other pauses, 93 partitions, 45 kills and crashes, 64 clean stops, 26 power cuts of nodes and 6 of a site, 15 wipes, 10 old folders, 6 growths and 11 switches. All nodes served within 1 s of each round's end.
- **Writes:** 667,647 were acknowledged with `ONCE`, 637,453 with tickets and 351,992 through the library. 187,263 copies were sent again, 131,727 of them with a used or doubtful ticket.
- **Clauses:** `ADDKEY` ran 1.18 million times, 538,320 of them with `OVER`. `IF` ran 1.42 million times and skipped 471,127 times. `RECENT` ran 486,764 times, and `EXISTS` 265,428. The judge compared 1.17 million explanations.
- **Reads:** 26.3 million were served, and 9.2 million refused. Of the served ones, 19.4 million were in batches, and 170,068 came from a falling-back reader whose own node refused just before and after. There were 287,698 groups, 2,185 listings and 1.69 million writes from feeds.
- **Sites:** the two promotions lost 15,396 answered writes, which the old site took after the link was cut or just before. None was confirmed, by 5,444 answers to `WAITREMOTE`.

### The voters' word

Of the silences, 226 could be timed and outlasted the bound, and 97 outlasted 25 ms. More than 1 ms into them, 79,007 reads were served, and none was stale.
The latest was served 23.7 ms into its silence, and the greatest age that any read gave was 24.99 ms. All 69,960 plain local reads that began later than 25 ms were refused.

This table counts local reads, on nodes other than the primary, while that was frozen, killed or cut off with no other fault. Refusals count only up to 20 ms into a silence.

| Nodes | The silence began | Served | Refused |
|---|---|---|---|
| Six or seven, polling | At least 0.7 s after the last | 12,692 | 434 |
| The same | Sooner, or just after another round. This includes silences for only some replicas. | 13,139 | 4,279 |
| 65, polling three to a core | At least 0.7 s after the last | 4,267 | 1,337 |
| Six at each site, sleeping | At least 0.7 s after the last | 94 | 2,032 |

So **at 1 ms the word seldom helped sleeping nodes,** and it failed for some whole silences among 64 replicas. Neither was traced. The likely cause is that late heartbeats pass for silences, and use up a node's questions. It costs only refusals.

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
So a guard can fail a little early, and never passes late. Reading the clocks in the other order would err on the unsafe side, so the code stays, and the manual now says so. The judge has since allowed such a date, and counts each. The twelve runs needed none.

**Silences in quick succession outlast a node's questions.** That [limit](voters-word.md) is by design, and costs only refusals. But the manual did not have it, and now does.

Earlier runs, from which the two findings come, are not counted above. Several of them failed by five mistakes of the checker's own. It did not expect `UNKNOWN` for a used ticket in a `MULTI`, a large integer as a string, or the numbers that a site's events take.
It matched a write to a rival's request that the promotion had lost. And it started grown nodes with their old `memory`, which they rightly refused.

## Not checked

- No run was fast or large. The tables had 5,400 keys, so no snapshot was loaded on several cores, and the 50 µs goal was not measured.
- No date was wrong, so `RECENT` was not seen to fail as `clock`, and the model accepts that answer at any time. `FULL` is judged only as a write that changed nothing.
- The values of reads at numbers that were later discarded are not judged, though their freshness is.
- No record has C, Java or Python, TLS or roles, XDP, imports, exports, `FORGET`, a claim with a token outside the library, a change of layout under load, or a group of several pages.
- No clock was held or slowed, and no table or file was damaged. There was no `confirm_reads`, upgrade, restore, recovery, or third bad disk.
- Only the runs at 10 ms with one site had disks that lose their own cache. Everything ran on one machine.
