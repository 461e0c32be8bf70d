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

## Safety

A preview counts only if it was taken after this primary's first write was applied. Before that the table may have been loading.
`previewer_test` forges a number to show which source the sequencer read in each case. The threaded property test previews on a third thread, at random ages.
The simulator previews every batch in the runs that have sequencer threads, and `trust-old-preview` is a planted bug.
