# K2410: A library client trusted a standby that was cut off

Status: fixed.

It came with the fix of K2152, and was in no release.

## Found by

A tester, which is a model that wrote none of the code.

## How it showed

With a staleness bound of 1 s, the primary and the standby that a client asked about it were cut off together. The client's write was answered 630 ms after the new primary had answered another, or 880 ms if the old one was frozen too. With the library of 0.9.0 that took 1 to 7 ms.

## Cause

The client kept a standby for as long as it served. One that is cut off goes on serving for its whole bound.

## Fix

A standby that serves is trusted only as of one bound ago, which its `INFO` gives.

## Test

`WitnessTest.AStandbyThatMayOnlyBeServingOutItsBoundIsNotKept`.

## Cost

In the tester's case, six of eight fail-overs were noticed within 3 ms, and the other two within 58 ms, since a client still gives each standby 50 ms or half of the silence. With a wide bound, a long silence now also makes it leave a sound standby, which costs one connection each time that the silence doubles.

## What was not chosen

The age of the standby's last proof would be exact, but `INFO` does not give it.
