# K993: a stalled applier thread hangs its node

Status: fixed.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

In the [outside check of threads](../outside-check-of-threads.md), two stalled appliers stopped writes until they ran again. A stalled sequencer or shard stopped them for 2 s.

## Cause

At a new epoch, the node's thread waits without limit in `ApplierQueue::rest`. A sequencer's only deadline is `timers.sync_overdue`.

## Fix

The node's thread waits for `Timers::lost_helper` at most, counted in its own turns of waiting. It then leaves the table to that thread, and goes on as a voter without a table, but one that still logs and confirms.
When the thread lets go, the table catches up from the ring, or from a snapshot. See [the design](../../docs/design/table.md#a-thread-that-stalls).

- Applier threads read a copy of each record. The ring may be cut or overwritten while one sleeps in the midst of decoding.
- The log moves past all that the appliers were given as committed, since the table will have it.
- A stalled sequencer's batches stay pending, since it may yet write to them.
- The node's thread does an applier's work only once all of them are out. It used to work beside them, and so could wait for a lock of the heap that a stalled one held.
- If appliers make no progress of their own for that long, the node does their work for 2 s.
- Such a node is no longer stuck, so the steward has a rule for it. A voter asks for a restart only while three others serve, since another may serve only thanks to it.

One `Latch` replaces the three kinds of lock that appliers, shards and the sequencer had. A like wait in the groups was [K1140](K1140-stall-within-a-group-s-lock.md).

## Test

`StalledThreads.*` in the simulator, and `tidecast sim --stalls`, of which 1,500 fresh seeds showed no fault of this change. `test_stalled_threads.py` steps a real thread into its work with `ptrace`, and fails on 0.7.0.
No test stalls a shard, or a warm primary's applier. The model is unchanged. Such a voter only stops standing, and the model never makes a voter stand.

## Cost

A node with applier threads copies each record once more, and has 1.6 MiB for the copies. That was not timed. `instructions.py`, which has no such threads, stays within its budgets.
The node's thread finishes up to 64 KiB alone when it needs the table. Coming back from the ring takes one long turn.

## Tries and wrong guesses

- Exiting would be simple, but it costs the seat, and three such exits make the cluster wait for all five.
- Always loading a snapshot afterwards would turn a stall of 0.2 s into minutes, on a large table.
- The first watch of the appliers counted any progress. But the scrub's suspects make the node finish their work now and then, which reset it.
