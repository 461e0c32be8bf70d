# K1241: a stalled voter with the longest log blocks every election

Status: open.

## Found by

A tester, which was a model, by trying to break the fix of K993.

## How it showed

The appliers of two voters were held, the other two standbys missed the last frame, and the primary was killed. Nobody was elected for the 30 s of the hold. One held applier is enough beside a stopped voter.

## Cause

A voter that has left its table to a stalled thread cannot stand, but it goes on logging, and so refuses its vote to a shorter log. `Rescue` gives the tail of a voter without a table to the others, but `Peer::run_rescue` returns early while the table is held. Before K993's fix such a voter hung, with the same outage.

## Fix

None has been tried. The voter could give its tail to one that can lead, or win and then hand over once a standby has its log.

## Test

`StalledThreads.AnElectionGetsPastThoseThatHaveTheLongestLogs` is expected to fail.

## Cost

None.

## Tries and wrong guesses

The tests of K993 elected only among equal logs.

A first test in the lab waited for the last write to be acknowledged, while two standbys were stalled and the other two heard nothing. It was logged on three voters and never acknowledged, in eight runs of eight. That was not traced.
