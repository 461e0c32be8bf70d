# K761: the simulator blamed a truncation on the wrong primary

Status: fixed.

## Found by

The [release checks of 0.7.0](../release-checks-0.7.0-simulator.md): `tidecast sim --history 3 --seed 771301027`.

## How it showed

Invariant 1 failed with `node 1 gave up write 197 of epoch 10, which the primary of epoch 14 has`.

## Cause

The fault was the simulator's, and no write was lost. Node 1 woke from a pause, and read the welcomes of epochs 13 and 14 in one turn. Epoch 10 had never opened, and the primary of epoch 13 lacked its opening record, so node 1 rightly cut that record off.
The watcher looked only at the end of the turn, and judged the cut by the last welcome.

## Fix

The watcher also looks after each welcome. Both of its rules are unchanged.

## Test

The seed passes. The planted bugs `compare-by-history`, `pause-at-applied` and `pause-forgets-confirmed` are caught by those two rules, and so hold them. No test replays the seed.

## Cost

None.

## Tries and wrong guesses

None.
