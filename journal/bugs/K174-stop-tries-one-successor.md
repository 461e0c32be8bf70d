# K174: a stopping primary tried only one successor

Status: fixed.

## Found by

An earlier outside check, as a lead.

## How it showed

In the simulator, the chosen standby was killed as the primary began to stop. The primary resumed writes and led until it exited, so the stop cost a fail-over and left writes without an answer.

## Cause

The stop asked for one handover, and waited eight timeouts for it, though it is given up after one.

## Fix

`Peer::retire` goes on to each other standby that is fit, once.

## Test

`Directed.AStoppingPrimaryTriesEachSuccessorInTurn` fails without the fix.

## Cost

If no standby takes over, a stop pauses writes for up to four timeouts.

## Tries and wrong guesses

None.
