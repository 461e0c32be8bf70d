# K993: a stalled applier thread hangs its node

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

In the [outside check of threads](../outside-check-of-threads.md), two stalled appliers stopped writes until they ran again. A stalled sequencer or shard stopped them for 2 s.

## Cause

At a new epoch, the node's thread waits without limit in `ApplierQueue::rest`. A sequencer's only deadline is `timers.sync_overdue`.

## Fix

Left to try: bound that wait, give the table up, and go on voting from the log. The stalled thread may wake at any time, so neither the table nor the records that it reads in the ring may be reused before then.
A primary already steps down after `Timers::lost_sequencer`, but `SequencerQueue::stop` then waits for that thread in the same way.

## Test

None yet. An idle standby followed 60 handovers while a debugger held its applier, so a test probably needs load.

## Cost

None.

## Tries and wrong guesses

None.
