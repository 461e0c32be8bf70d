# Failing over sooner

**Problem.** After a kill, reads and writes stopped for 36 to 40 ms. After a freeze, writers waited for their 1 s of silence.
Setting `election = 4ms` brought reads back in 11 ms, but with three extra elections in eight kills.

**One timer did two jobs.** `election` was both the silence that starts an election and the time that one may take, votes'
syncs included. Shortening it made a second candidate stand while the first was still syncing. It was also the unit of a dozen
other times. The silence is now `failover`, and everything after the first candidacy keeps the long timer.

**Standing in turn** replaces the random spread for the first try. My first order was simply the nodes after the old primary.
The simulator found a livelock: with two tables differing from three, each new primary was condemned and reloaded from the next,
for ever. I blamed the fixed order and let each epoch draw its own. That was a wrong guess, which only moved the failure to
another seed: the cause was that two disagreeing standbys could condemn a primary that two others agreed with.

**A fixed 5 ms was too eager on a crowded machine.** With a load average of about 70 on 32 cores, eight freezes drew six extra
elections, and one benchmark lost its primary before its event began. Standbys now wait for twice the longest recent silence.

**Clients** poll `INFO` on one other node once the primary has been silent for 3 ms. A blocking command would need a thread for
each waiting client, and a shorter timeout would abandon a primary that is only busy.

**Figures.** All are from that crowded machine, before the adaptive wait, where 14% of reads were refused between the events.
They show that the path works, and not how fast it is. 16 replicas, `trading`, median and worst in ms:

| Event | Writes a second | Tries | Reads back | Writes back | Extra elections |
|---|---|---|---|---|---|
| `freeze` | 750,000 | 8 | 18, 84 | 24, 91 | 6 |
| `freeze` | 300,000 | 7 | 12, 16 | 25, 34 | 0 |
| `isolate` | 300,000 | 7 | 23, 55 | 46, 67 | 2 |

**Why 5 ms is not the default.** On a quiet 32-core machine, calm `trading` runs of 13 s (200,000 keys, two runs each) had no
needless election with either wait, and refusals differed no more than between runs:

| Replicas, writes a second | Refused with 5 ms | With 25 ms |
|---|---|---|
| 16, 750,000 | 0.014%, 0.070% | 0.022%, 0.015% |
| 64, 300,000 | 0.244%, 0.156% | 0.368%, 0.116% |

But with 5 ms and the adaptive wait, one run that cut 60 replicas off for a second had five needless elections. Overload runs with
logs in memory had two, and one ended with `UNKNOWN`. They were not traced, nor repeated with 25 ms, so the short wait is the
suspect and not the proven cause. The gain was not shown either: `benchmarks/targets fail-over` outlasted its 140 s limit, since
each killed voter needs about 4 s to catch up at 750,000 writes a second. So `failover` defaults to `election`.
