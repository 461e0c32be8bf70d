# K156: a handover that was given up deposed the primary when its successor woke

Status: fixed.

## Found by

The second outside check of the fixes to the protocol.

## How it showed

A standby stalled just before `HANDOVER`. Writes resumed after one timeout, and stopped again when the standby woke and stood without a pre-vote.

## Cause

The calls to take over waited in the standby's ring, and it obeyed one however old it was.

## Fix

A call is answered in the turn's poll, which has the present time, and is ignored for an eighth of a timeout after a stall of over half of one. A call that still holds is repeated. A call that is in flight as the primary gives up is [K173](K173-late-call-to-take-over.md).

## Test

`Directed.AStandbyThatWakesAfterItsHandoverWasGivenUpDeposesNobody`.

## Cost

A successor that has just stalled takes over an eighth of a timeout later, or not at all if the handover ends first.

## Tries and wrong guesses

The test that a successor which wakes in time still takes over first ran with calls repeated every 30% of a timeout, and failed on 7 of 31 seeds, since no call came between the wait and the end. It now repeats them in the defaults' proportion, every 2.5%.
