# An identity for every write

## The problem

Many Redis clients send their unanswered commands again after a lost connection. A plain write was then applied twice, perhaps over a later one (K10).
0.8.0 refused plain writes from libraries that named themselves with `CLIENT SETINFO`. That missed redis-py 4, ioredis before 5.8 and iovalkey 0.4.0, which name nothing, and Lettuce 6.3, which names itself only if `HELLO` gives 7.2 or later.
With the real ioredis 5.7.0, a limit that had been set to 0 went back to 1,000,000.

A resent copy and `redis-cli PUT k v` are the same bytes, so one of them had to change. 0.8.0's proof that nothing more could be done assumed that the bare `PUT` must work.

## Options

A mock server applied the first write and held its reply back, and redis-py 4.3 resent.

| Option | Result |
|---|---|
| Give a nameless connection both habits, or raise `HELLO`'s version | It still guesses from names, and `redis-cli` has no option that names a connection. |
| `PLAIN`, by which a connection declares that it does not resend | redis-py resent it with its pipeline, and wrote twice. |
| `PLAIN ticket`, which opens one connection to plain writes | It held against the mock. But a pool that opens each connection so defeats it, and so does a proxy that keeps one connection to the node. |
| Only `ONCE` | Safe, but a pool must then share a name and number its writes in order, and a script leaves a record that never expires. |
| A single-use ticket in each write | No case wrote twice. Chosen, beside `ONCE`. |

## The design

- **A ticket holds in one process.** Nothing is logged, so the sequencer, elections and recovery know nothing of tickets. Another process cannot tell what became of the write, and says `UNKNOWN`.
- **Any node gives tickets.** The first plan tied them to the primary's reign. That needs the node's role on client threads, and gains nothing: a replica spends its own ticket, so its `NOTPRIMARY` is true of every copy. That guess was half wrong: any node still gives them, but since [K2360](bugs/K2360-standbys-ticket-lands-over-a-later-write.md) one holds only in the reign in which it was given.
- **The ticket is spent before any other check.** `ERR`, `GUARD`, `FULL` and `NOTPRIMARY` mean "not applied". Had the clauses been checked first, a copy could get `ERR` under a new layout after its first had been applied, or a late first copy could be applied after such an answer.
  In `MULTI`, a refused ticket makes `EXEC` say `UNKNOWN` and not `EXECABORT`. Only the refusal of a login comes earlier, as it does for `ONCE`.
- **A ticket is a counter with a seal,** which is 63 bits of its AES under a random key. With a bare counter, a limited login could spend the ticket of someone's kill switch.
  An integer below 2^53 with a random start was also considered: another process's ticket would pass about once in 2^29 fail-overs.
- **A ring of 2 MiB marks the spent ones.** Each word has 32 marks and their lap, so one compare-and-swap spends a ticket, and nothing is ever cleared. Asking for tickets expires none: only spending one a lap later does.
- **`UNKNOWN` for a ticket leaves the connection usable,** unlike that of a deposed primary. Otherwise a pool's next write, of another caller, would get `NOTPRIMARY` from the primary. The price was that a write in doubt could take effect after one that was sent behind it, until [K2101](bugs/K2101-write-in-doubt-undoes-a-later-one.md) gave each ticket four states.

## The rest of the kind

| Command | A resent copy | Verdict |
|---|---|---|
| `FORGET` | Would forget the name's next user. | It needs an identity. |
| `SITE` orders | `ALONE` could undo a later `PAIR`, and `SWITCH` could switch back through a name that follows the live site. | They need a ticket. |
| `RELEASE`, and `CLAIM` with `previous` | They name a claim, which is never held twice. With 0 as `previous`, a copy can only take a name that nobody holds. | Unchanged. |
| `CLAIM name` | Takes the name again, as if the one `CLAIM` had come later. It can fence a holder, who is told so, and applies no write. | Unchanged, since writers that use `ONCE` must need no change. |
| `HANDOVER` | At the same node it gets `NOTPRIMARY`. With `RELAY` or through a proxy it may move the primary again, as a fail-over may at any time. | Unchanged. |
| `CAPACITY`, `RETIRE`, `LAYOUT` | The first only raises, the second is meant to be repeated, and the third was designed to be resent. | Unchanged. |
| A write of guards alone | Changes nothing. | It needs no identity. |

## `tidecast write`

A kill switch by hand must stay one command, and a ticket would leave it in doubt after a fail-over. So the command uses the library, with `ONCE` under a random name that it then releases. That is three synced writes, and the second is the one that matters.
A login that is limited to some keys may have no name, so each login has the names `tidecast-write-TAG-USER`. Falling back to a ticket for such logins would have made two paths with two promises.

CLI11 takes a positional `[1,2]` apart, so the words are those that remain after the options. An option among them is refused, because `read k --server B` would otherwise read three keys of cluster A.

## Costs

Callgrind counted these instructions.

| What | Instructions |
|---|---|
| Making a ticket, in a batch of 1,000, without its reply | 490 |
| Checking and spending one | 590 |
| A `fields` write of the benchmark, plain, in 0.8.0: parse, decide, reply, apply | 1,522 + 871 + 164 + 514 = 3,071 |
| The same with `ONCE`, before layouts | 2,336 + 1,091 + 164 + 696 = 4,287 |

A ticket also costs a round trip, unless tickets are taken in batches. The libraries already used `ONCE`, and pay nothing.

The benchmark's `fields` and `records` workloads and its loader now use `ONCE`, as `trading` did, and as a real writer at such rates would. So their figures cannot be compared with those of 0.8.0 without `--once`: `fields` costs 40% more.
The idle writer and the torture's writers without a name use tickets. `redis-benchmark` can no longer load a node with different writes, since it cannot vary a ticket or count.

## What went wrong

- A write of 1,024 five-word clauses had exactly the most words that the parser took, so a ticket made it too long. An old test of the limits showed that, once the tests' client added tickets.
- redis-py 4.3 resends a pipeline only after a timeout, whatever `retry_on_error` says. The first test of pipelines cut the connection, and saw no copy.
