# K4: a paused candidate won an election by all five on old votes

Status: fixed.

## Found by

The project's model. The promise had been narrowed to leave the case out, and an outside check then staged it on real nodes.

## How it showed

A candidate was paused. Two voters in turn voted for it, lost their disks, and rejoined the old epoch, which acknowledged a write. Two more lost their disks and voted. The candidate won, and the write was cut off the logs.
No more than two disks were bad at any moment.

## Cause

Five votes show that the candidate has every acknowledged write only if they all hold at one instant. Nothing tied them together in time.

## Fix

After the fifth vote the candidate asks again under a new round, and wins only if the same five incarnations grant that too. All five then held their promise between the rounds. If one has restarted, another round follows.
The exception is gone from the assumptions of the promises.

## Test

`Elector.AllFiveElectOnlyIfTheSameIncarnationsGrantTwoRounds`, and `Directed.APausedCandidateDoesNotWin...` in the simulator. CI searches the model with five bad disks, with the rule (8.4 million states, no error) and without it.

## Cost

An election by all five takes one more round trip, and no further sync. Elections by a majority are unchanged.

## Tries and wrong guesses

The second round shifted the simulator's timing, and `ABurstLostEverywhereIsSentAgainOnce` then failed on its own seed, as it had on a few others (K39). A primary published any amount of committed log in one turn, sent no repair
meanwhile, and so drew repeated NACKs. It now publishes 64 KiB a turn.
