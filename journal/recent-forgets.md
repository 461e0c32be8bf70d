# Recent forgets

The bare `ONCE` has since been [refused](bugs/K294-late-connection-passes-for-new.md), and all that this says of connections is deleted. The memory now serves only claims.

## The problem

A forgotten name leaves nothing in the table, which is the point of `FORGET`. So a late copy of a bare `ONCE` passed for a new user's first request ([K9](bugs/K9-once-after-forget.md)),
and a client whose claim went unanswered could not learn that its replacement had come and gone ([K253](bugs/K253-earlier-client-returns-after-forget.md)).
Both had been argued to be impossible to fix. The first proof assumed that a node must apply a write or drop it, and the second that it can keep nothing at all.

## Options

| Option | Verdict |
|---|---|
| 4,096 buckets on the primary, as in 0.6.0 | They say only that some name was forgotten, and after a fail-over that all were. Fencing on that would stop clients that nobody had replaced. |
| A tombstone in the table | Not built. It would outlast restarts, but takes room that `FORGET` must free, and changes the state hash and what old logs replay to. |
| Refuse every bare `ONCE` | Not built. It breaks the README's example. |
| **The last 65,536 forgets, in each voter's memory** | Chosen. No format changes. A restart ends a node's connections anyway, so little is lost with the memory. |

Each holds the name's keyed hash, the write's number, the claim that ended, and the connection that sent it. The sequencer adds to it on a primary, and the applier on a standby.
A rewind takes its newest part back. If the table comes to a number in any other way, as from a snapshot, any name may have been forgotten up to there.

A connection's age is the number that its node had applied when it accepted it. A refused request gets `NOTPRIMARY`, since every correct program already answers that by sending it again on a new connection.
The sequencer itself refuses all that follows on that connection, because later batches are already in its queue.

## What was not expected

- **Checking only request 1 is not enough.** If the name is used again, a late copy of request 2 of its earlier life is the one expected. So each bare `ONCE` that looks its record up is checked, which is once for each run of one name in a batch.
  That is one comparison if nothing was forgotten since the connection opened, and otherwise a hash of the name and at most one look-up. Claimed writes are never checked. The cost was not timed.
- That would have closed every steady bare writer's connection once in 65,536 forgets of other names. So a connection remembers the last name for which it was cleared.
  That did nothing for a program that takes a new name for each job ([K328](bugs/K328-own-forgets-turn-a-connection-away.md)).
- The libraries began with `since` 0, which is outdated for any name that was ever forgotten. Fencing on that would have stopped a nightly job whose first answer was lost. They now begin with a number that no write has, so that copy is surely unapplied.
- A client whose claim never arrived, and whose named holder then released the name, also hears `FENCED 0`. The stored claim tells the two cases apart.
- The simulator's clients never forget a name, yet it met the refusal: a voter folded its log, which reloads its table, and later led again with an old connection open. Its oracle had taken every `NOTPRIMARY` for the end of a reign.
  At first it was made to accept every such refusal, which left it weaker than before. It now works out which are due and which are allowed, and `--forgets` adds a client that forgets.
  Three planted bugs each failed over 30 of 50 seeds: a standby that keeps no forgets, a refusal three writes too wide, and a later batch that is let through.
  It also showed that a primary which rewinds its table no longer knows whose its last forgets were. That costs their connection one `NOTPRIMARY`, after a stall of three election timeouts, and was left.

## What remains

A connection that the node accepts only after the forget passes for new ([K294](bugs/K294-late-connection-passes-for-new.md)).
Where the memory does not reach, a client whose claim is unanswered is fenced though nobody may have replaced it. That takes a new primary that has started or reloaded since the claim was first sent, or 65,536 forgets.
It was staged with the Python library: a claim that never arrived, three other writes, and a restart of all voters. Taking the forgets from the log that a start replays would narrow it, and was not built.
