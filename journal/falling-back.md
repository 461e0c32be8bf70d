# Falling back to another node

## The problem

Each refused read blocks a trade, and most refusals are one replica's: it lost its core, was paused, or is loading. In 0.8.0, 0.01 to 0.1% of
checks were refused at two thirds of the top rate, against a goal of 0.001%. The example `risk_check` asked a `Client` after a refusal, which was
wrong in four ways. The client might be of another cluster than the table. It tried the stalled node first, for 50 ms. It connected during the read. And the
next local read could be older than the remote one.

## Whose is the table?

A reader must know its own node's cluster, book and bound just when that node cannot tell it.

| Option | Why not |
|---|---|
| The book of the last reading, and the header's deadline less its proof | Two sites share a book. The two times are not stored together, and the voters' word moves only one of them. |
| More words in the header | A reader that opens while its node is paused or dead has no header, and a gateway that restarts then would block every trade. |
| Ask the node over TCP | The reader does not know its address, and it may not be among the servers. |
| **A small file, `TABLE.origin`** | Chosen. The steward writes it within 0.2 s of the node's joining, and it outlasts the node. It has the node's number too, so no try is spent on the stalled node. |

The file can be out of date for that long after a node changes clusters. So a reader also needs its book to be that of its last local reading.

## One deadline

A TLS handshake took 11 ms, and a name's lookup has no limit, so neither fits in 10 ms. A thread of the reader's keeps three connections open,
and a read only borrows one. The first plan gave the client's own `Replicas` a deadline. But those connect in the read, shun a node for seconds,
and may change sites. What the two have in common became `RemoteReads`.

- A node may be silent for a third of the time, so two frozen neighbours leave room for a third. Asking two at once would hide even that, at
  twice the load just when nodes are short of time. It was not built.
- A read does not wait for its own node if that is stale, since it has then been late for a whole bound already.
- It does wait if its node is only behind. Otherwise one remote answer, a few microseconds ahead of the local table, would send the next read
  abroad too, and so on for as long as writes flow.
- At first `warm` was final, since the whole site would say the same. A test of a switch showed that a node which dies at the warm site says `warm` for ever.

## Never back

The reader keeps the highest number that it has returned in each book. A local reading below that counts as `behind`, and a remote read asks for it.
Python lends a reader to each call, so sessions share that number. It is one atomic word for each book, since a lock would cost each read and could be
held across a fork, and one pair of words for all books could take an old book's number for the new one's.

If a power cut discarded that number, a node says so. The reader passes that on once, as a client does, and from then on only compares.

A batch's keys may lie in the reader's last result, which lasts for two reads. So later tries use a second `Reader`, and the first is called once for each read.

## What it gives

`benchmarks/reads.py` makes a check every 100 µs, and pauses the gateway's node three times and then kills it. These six runs had two cores of a busy machine
for the whole lab, and a bound of 200 ms. A plain reader was refused 22 to 28% of its checks. With the fall-back, every try refused none in three runs, and 0.003 to 0.013% in the others.

On an idle 32-core EPYC, with the 1 ms bound, it ran once with 100,000 keys and once with a million. A plain reader was refused 47% of 32,000 checks, and with the fall-back none was.
From their schedule, those took 286 and 203 µs at p99, and at most 4.2 and 0.5 ms.

One thread then makes a round trip for each check. Where those took over 100 µs, checks queued for up to 0.35 s. A gateway at such rates needs batches.

While its node serves, a check through the fall-back took 0.7 to 1.0 µs alone, against 0.5 to 0.8, and 0.19 to 0.37 µs in a batch, against 0.14 to 0.21. It reads the clock once more.
