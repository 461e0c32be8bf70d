# One roster of nodes, and three questions about a link

## The problem

Testers, who are models, found fourteen bugs in 0.7.0 where the servers survived a fault and their clients did not (K862 to K867, K869 and K871 to K877). There were two causes.
Six callers each chose nodes for themselves, and checking the cluster was voluntary. And one constant of 250 ms stood for a connect timeout, a reply timeout, a limit on lag and the start of a back-off.

## What we chose

`Roster` holds the nodes and the binding, and copies of a `Cluster` share it. `Rota`, `Pace` and `Round` took the order of nodes, the judgement of a link and the final verdicts out of `Feed`. [The design](../docs/design/feed.md#choosing-a-node) has their rules.

Only the chosen options were built. The others were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| How does a client go on learning? | A thread of its own. A new connection now and then. `INFO` among its own commands. | The last. A thread breaks forks and Python's signal handlers, and a new connection puts a TLS handshake and a login into some write's latency. |
| How do Python's feeds get its binding? | Pass an id when each is opened. Keep one C client, and exchange rosters both ways. | The second, since a mirror may be the first to bind, and a read may move the client later. |
| What shows a slow route? | The age of the oldest unmet proof. The backlog in sequence numbers, with the share of time spent waiting. | The second. A proof ages by a second each second until it is met, even while the feed gains, and also behind a slow consumer. |
| How are slow syncs allowed for? | Read `sync_ms` from `INFO`. Allow any current node 4 s. | The second. A plain replica has no disk to report on, and all nodes wait for the same syncs, so leaving early gains nothing. |
| Whose word makes a write `gone`? | Every known voter's. That of each voter ever reached. | The second, since some members have a route only to replicas. |
| Whose word makes `other_book`? | Any node at a voter's address. Most of those addresses. | The second, since one address may pass to a drill. After a restore onto new hosts, a running feed now says `Unavailable` and names the stranger. |

## Numbers

These are single runs of the testers' scripts on a shared, busy machine. Those for 0.7.0 are from their reports.

| Case | 0.7.0 | Now |
|---|---|---|
| An archiver behind a route of 1 MB/s, under 8 MB/s of writes | Lost 15,000 to 18,000 of 50,000 writes | At most 3,029 behind, and lost none |
| `WAITREMOTE` at a round trip of 300 ms | 5.2 round trips | 1.1 |
| A mirror with a bound of 5 s, at syncs of 400 ms | Refused every read | Refused none of 983 |
| The last of eight mirrors to find a promoted site | 27 s | 2 s |
| A polled feed on a frozen node | Stayed for over 20 s | Left after 0.4 s |

## What went wrong on the way

At first, reads avoided a site as soon as any call had found it warm. A client that had only written then never looked at the promoted site while the old one served, though the user had listed it first. Reads now keep to the user's order until that site refuses one.

## What remains

An idle client learns nothing, so one that sleeps through the replacement of all its nodes needs new addresses. A copier learns no voters, since their advertised addresses need not be reachable from the other site.
