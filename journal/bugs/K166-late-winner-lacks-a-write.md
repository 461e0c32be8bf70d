# K166: A late winner of an old epoch lacks an acknowledged write

## Found by

The simulator, on 20,000 fresh seeds, of which six failed.

## How it showed

In seed 770009812, node 2 gathers the votes of epoch 2 and is then held. Node 0 wins epoch 3, opens it, and so acknowledges its own writes of epoch 1. Node 2 wakes, counts its old votes, and takes itself for the primary of epoch 2, without those writes. The simulator reports that an acknowledged write may be lost.

## Cause

By the trace, the check is the likelier to be wrong. Four voters have promised epoch 3, so epoch 2 cannot open, and the writes were acknowledged only in epoch 3. The run stops at the alarm, so that is not shown.

## Fix

It is open. The check should count a write from the epoch that acknowledged it, and a second reader must judge that it stays as strict.

## Test

`test_simulator.py` runs the seed, and is expected to fail.

## Cost

None yet.

## Tries and wrong guesses

None yet.
