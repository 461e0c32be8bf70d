# Failing over sooner

**Problem.** After a kill, reads and writes stopped for 36 to 40 ms. After a freeze, writers waited for their 1 s of silence.
Setting `election = 4ms` brought reads back in 11 ms, but with three extra elections in eight kills.

**One timer did two jobs.** `election` was both the silence that starts an election and the time that one may take, votes'
syncs included. Shortening it made a second candidate stand while the first was still syncing. It was also the unit of a dozen
other times. The silence is now a time of its own, and everything after the first candidacy keeps the long timer.

**Standing in turn** replaces the random spread for the first try. My first order was simply the nodes after the old primary.
The simulator found a livelock: with two tables differing from three, each new primary was condemned and reloaded from the next,
for ever. I blamed the fixed order and let each epoch draw its own. That was a wrong guess, which only moved the failure to
another seed: the cause was that two disagreeing standbys could condemn a primary that two others agreed with.

**A fixed 5 ms was too eager on a crowded machine.** With a load average of about 70 on 32 cores, eight freezes drew six extra
elections, and one benchmark lost its primary before its event began. Standbys then waited for twice the longest recent silence.

**Clients** poll `INFO` on one other node once the primary has been silent for 3 ms. A blocking command would need a thread for
each waiting client, and a shorter timeout would abandon a primary that is only busy.

**Figures.** All are from that crowded machine, before the adaptive wait, where 14% of reads were refused between the events.
They show that the path works, and not how fast it is. 16 replicas, `trading`, median and worst in ms:

| Event | Writes a second | Tries | Reads back | Writes back | Extra elections |
|---|---|---|---|---|---|
| `freeze` | 750,000 | 8 | 18, 84 | 24, 91 | 6 |
| `freeze` | 300,000 | 7 | 12, 16 | 25, 34 | 0 |
| `isolate` | 300,000 | 7 | 23, 55 | 46, 67 | 2 |

**Why 5 ms was at first not the default.** On a quiet 32-core machine, calm `trading` runs of 13 s (200,000 keys, two runs each) had no
needless election with either wait, and refusals differed no more than between runs:

| Replicas, writes a second | Refused with 5 ms | With 25 ms |
|---|---|---|
| 16, 750,000 | 0.014%, 0.070% | 0.022%, 0.015% |
| 64, 300,000 | 0.244%, 0.156% | 0.368%, 0.116% |

But with 5 ms and the adaptive wait, one run that cut 60 replicas off for a second had five needless elections. Overload runs with
logs in memory had two, and one ended with `UNKNOWN`. They were not traced, nor repeated with 25 ms, so the short wait is the
suspect and not the proven cause. The gain was not shown either: `benchmarks/targets fail-over` outlasted its 140 s limit, since
each killed voter needs about 4 s to catch up at 750,000 writes a second. So for a while the short wait was a setting, and off.

## Making the short wait the default

All of this is from 32-core VMs with an EPYC of family 26, whose one disk takes about 1.1 GB/s from five logs.

**The floor** is the silence, a pre-vote (0.1 ms), the votes' sync and the opening's sync. A sync takes about 0.5 ms with five
writers, so reads can be back 1.2 ms after the wait ends. Traced elections took 1.2 to 6 ms.

**What a needless election cost was the disk's backlog.** With the disk saturated, five of six freezes took two or three epochs and 81 to
177 ms. A promise is queued behind the log that its voter has yet to sync, so the first candidate's 25 ms ran out before its votes
were on disk. The same would depose a primary that had stalled for 6 ms, and then keep everyone out for 100. Letting a promise pass
the queue would not help, since the opening record cannot. So nobody stands, or grants a pre-vote, until its own log is synced.
That costs a real fail-over nothing, and needs no constant. The standbys keep their order, counted from the end of the backlog.

**Whose stall.** With every silence and stall over 1.5 ms logged, on a machine that also ran other work, five voters had 125 stalls
of up to 2.5 ms, 85 of up to 4, 186 of up to 8 and 17 longer ones in about 20 s. Most were one tick of the scheduler: another
process on a polling core. A standby's own stalls used to count as the primary's silence, which held the wait at 12 to 20 ms. They
no longer do.

**The margin was a wrong guess twice.** I lowered it from twice the longest recent silence to one and a half times, reasoning that an
election now cost less than the stall. It does for reads. But writes under way get `UNKNOWN`, and on noisy hosts there were two or three
such elections in 10 to 25 s, which ended every run whose writers did not use `ONCE`. Stalls have a long tail, so the margin is now four times,
and the memory fades with a time constant of 5 s. A host that often stalls for over a millisecond gets most of the old 25 ms.

That memory was too short. At 64 replicas on a fairly quiet host, one of 14 runs of 3 s still ended in an election and `UNKNOWN`, where 0.3.0 had none in eight. If the chance of a stall falls in
proportion to its length, a margin of four is passed about once in four time constants, however quiet the host. So the time constant is now 100 s. The cost is that one long stall
slows fail-over for minutes. This was chosen by reasoning, and the figures below predate it.

Built [later](cheap-elections.md), in place of the margin: a deposed primary could answer its pending writes exactly, by comparing their positions with the new history. That would
make a needless election invisible to clients, and the margin could shrink again.

**Writers.** The load's eight connections share a thread, which reconnects them one after another, at 0.5 to 1.5 ms each, before it
reads any answer. So the benchmark now also times one writer that uses the client library. It is back about 2 ms after the reads.

### Figures

`tidecast bench --workload trading --reads 100000 --event EVENT`, one lab for each group of rows. Times are the median and the worst, in ms. The targets
are 10 and 25 for reads, and 15 for writes.

| Margin, commit | Host | Replicas, writes a second | Event, tries | Reads | The library's writes | The load's writes |
|---|---|---|---|---|---|---|
| 1.5, 5dc1909 | Quiet: 0.02% refused between events | 16, 750,000 | `freeze`, 12 | 5.5, 6.0 | 7.1, 7.6 | 12.0, 13.2 |
| | | | `isolate`, 12 | 6.6, 7.0 | 7.9, 8.6 | 15.1, 21.2 |
| | | | `kill`, 6 | 5.9, 27.7 | 7.8, 12.6 | 15.7, 17.7 |
| 4, 9e59f5b | Noisy: 2 to 5% | 16, 750,000 | `freeze`, 20 | 14.0, 62.2 | 16.7, 30.1 | 17.7, 29.0 |
| | | | `isolate`, 20 | 28.5, 222 | 32.5, 106 | 30.3, 62.4 |
| 4, bdebc70 | Shared with other work: 5% | 16, 750,000 | `freeze`, 12 | 18.6, 30.8 | 23.8, 38.7 | 22.0, 34.7 |
| | Shared with other work: 48% | 64, 200,000 | `freeze`, 8 | 77, 1,055 | 78, 147 | 107, 172 |

**The margin that shipped has no figure from a quiet host, and 64 replicas have none at all.** On noisy hosts it waits longer on purpose, and misses the targets. None of those
60 tries drew a needless election. A lab of 30 million keys drew four in 90 s with this margin, and two and none with the smaller one. They were not traced.

The share refused was compared for seconds, not for ten minutes, and no run had an election. With the short wait and with 24 ms it was 0.038% and 0.192% (30 s at 750,000 writes
a second, margin 1.5), and 0.063% and 0.023% (18 s at 500,000, margin 4).
