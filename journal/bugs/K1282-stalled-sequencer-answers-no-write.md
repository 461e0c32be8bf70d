# K1282: a former primary whose sequencer had stalled refused no write

Status: fixed.

## Found by

A tester, which is a model, with a debugger that held the thread of a real node, before the release of 0.8.0.

## How it showed

Another voter had taken over, and the old primary named it in `INFO`. But a write on a new connection got no reply while the stall lasted, so a stock client was never redirected.

## Cause

`Intake` answered all batches in one order. Refusals queued behind the batches that the stalled thread may still use.

## Fix

Refusals have their own queue, and each waits only for its own connection's admitted batches. A refused batch was never given to the sequencer, so its `NOTPRIMARY` is true.

An admitted batch still gets no answer until the thread runs or the node ends, as on a frozen node. The thread may still write to it, and it may have been applied. Its connection's later replies must wait behind it. The libraries leave such a connection once another node names the successor.

## Test

`StalledThreads.AFormerPrimaryRefusesTheWritesOfAConnectionThatHasNoneInDoubt` in the simulator, which also checks that the connection in doubt is told nothing.

## Cost

One counter for each connection, which changes twice for each batch.

## Tries and wrong guesses

Searching the held batches for the connection at each refusal needs no counter, but takes quadratic time in a fail-over under load. It was rejected on paper.
