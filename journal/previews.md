# Previews: client threads find the keys

## The problem

With [a thread for the sequencer](primary-pipeline.md), 16 replicas still held only about a million `trading` writes a second, and that run had
never been profiled. A profile of each core during the measured second showed three things.

- The sequencer took 640 to 750 ns a write on a cluster, against 290 on one core of the same processor.
- 14% of the node thread's samples were in one loop that copied single bytes.
- Flow control often held writers back while no thread was 60% busy. That is [another entry](flow-control.md).

## The machines

Two kinds of shared virtual machine were used: EPYC family 25 at 3.15 GHz, and family 26 at about 2.4. On both, a virtual core is a hardware
thread whose sibling is usually busy: six independent additions ran at 6 to 12 billion a second, varying by core and by minute. A cache line took
190 to 490 ns to cross from one core to another, and about 400 for most pairs. So a line that another core has written costs more than one from memory.

## The floor

A `trading` write is 4.4 clauses with its `ONCE`, and about 380 bytes as a request and 190 in the log. The sequencer must read six lines of request
and write three of log, all of which another core touches next or last. It also read about nine lines of the table, which the node thread writes.
Those nine are the only ones that depend on each other (slot, then entry), and the only ones that it does not need to touch.

## What was tried

`bench_benchmark trading` gives nanoseconds a write. "On a cluster" is a thread's busy samples divided by the writes held, with 16 replicas.

| Change | Its own gain |
|---|---|
| `std::copy` for `std::ranges::copy` in `Primary::collect`. GCC 12 calls `memmove` only if both ranges have the same element type, `const` included. | On a cluster, that function and its copy went from 160 ns a write to about 45. |
| One look ahead over all waiting batches, and a prefetch of a pending key's bytes | **None at saturation:** 485 and 489 ns before, 495 and 484 after. Batches are full then. It was kept because it covers the small batches of a light load, and previews share its code. |
| Previews | Family 25: 467 to 351 ns, for 153 on a client thread. Family 26: 706 and 782 to 299 and 369, for 281 and 209. On a cluster of family 25: 750 to 490. |
| One lock for each look ahead, and one ring of a bell for each turn | `SequencerQueue::work` had 15% of the sequencer's samples, all at the unlock, which waits for the store of each result. |

I had guessed that small batches were the cause, since a connection's batch holds one to three writes at a steady rate. That was wrong for the
ceiling: a primary that falls behind gets full batches by itself.

## Why it was rejected before, and what changed

A preview is good only while the overlay holds every later change. Under overload, up to 8,192 writes of each connection waited in the node, so
every preview would have been too old, and the primary would have slowed down just when it was behind.

The cure was owed anyway: a backlog should wait in its sender's socket. A connection now has two batches at most in the fair queue, so a preview is a few
hundred writes old at worst. If thousands of connections make it older, the sequencer reads the table as before. Nothing depends on the preview but speed.

My first version tested for a backlog at each write, after parsing its window. A waiting connection then parsed the same window on every turn, which took 29% of
its thread. It now tests before parsing.

A connection that waits is retried on each turn, and not woken by its next answer. Answers come in bunches, one for each sync, and the queue holds less
than the work of one sync, so the sequencer would have run dry.

## Options that were not built

| Option | Why not |
|---|---|
| The node thread takes the preview at admission. It is the table's writer, so nothing races, and it must fetch those lines anyway. | It adds about 130 ns to the thread that is the next bottleneck. |
| Client threads encode the log too, and the sequencer only patches the sums | It would save perhaps 150 ns more, but the sequencer is no longer the slowest stage. |
| Pending keys compared by a 128-bit hash | It spares the sequencer one line for each pending key, but a collision would be a wrong answer. |

## Hot keys

A client thread that reads the hottest entries takes their lines from the node thread, which is about to write them. So each thread passes over the last 128 keys that it has named.
They are usually pending, and otherwise the sequencer finds them itself. This was chosen by reasoning, and not measured alone.

## Which design won

[Deciding in place](primary-pipeline.md#the-two-designs) took 342 to 390 ns a write on family 25, on a thread that must also seal and send. Stages now take 351 ns on the
sequencer and 243 on the node thread, before sending. So the thread that sends has about 120 ns less to do, and stages now win on speed as well as on safety.

## Where the limit is now

Samples of one second at saturation, with 16 replicas on family 25, as nanoseconds for each of 1.07 million writes. This was before [the applier was rewritten](fewer-instructions.md).

| Thread | Busy | Of which |
|---|---|---|
| The four client threads | Mostly idle | The preview 160. Parsing takes 310 in `bench_benchmark`. |
| The sequencer | 490 | Deciding 200, fetching requests and the overlay 180, the lock 75 |
| The primary's node thread | All | Applying 390, AES-GCM 110, copies 50, and the kernel's sends |
| A plain replica | All, with its switch thread | Applying 390, AES-GCM 110, copies 30, the switch and changes of thread about 200 |

Applying takes 210 ns a write on a quiet core, and nearly twice that when 17 nodes do it at once on hardware threads that share cores and memory.
So the replicas set the rate, and the primary's node thread is just behind them. More work on the sequencer would gain nothing here.

AES-GCM comes from Intel's library, which has no 256-bit vector path for that processor. On family 26 it takes about a quarter of the time. Link-time optimisation was tried in one
run, and gave 1.10 and 1.36 million writes a second against 1.08 and 1.07. That is within the hosts' noise, so it was not kept.

## The lag before a write is numbered

At 750,000 writes a second, `send_to_serve` was 242 µs at the median while `sequence_to_serve` was 72. Most of the difference was the benchmark's one writer, which took turns over eight
connections at about 10 µs for each send. With four writers the median on family 26 went from 381 to 180 µs. **That gain is the benchmark's, and not the product's.**
The lab now leaves them cores, which it takes from two switch threads and a log thread.

Two causes of late writes were ours, and were found by reading. Neither was measured alone.

- One sync answers hundreds of batches. A client thread took each one's misses in turn, and read no socket until it had done them all. It now takes 64 at a time, with their misses overlapped.
- A connection is charged for its buffers' room. After a burst had grown them all to 16 KiB, 512 small batches used up its 8 MiB, which is under 20 ms of writes. A buffer that is eight times too large is now freed.

## Safety

A preview counts only if it was taken after this primary's first write was applied. Before that the table may have been loading.
`previewer_test` forges a number to show which source the sequencer read in each case. The threaded property test previews on a third thread, at random ages.
The simulator previews every batch in the runs that have sequencer threads, and `trust-old-preview` is a planted bug.
