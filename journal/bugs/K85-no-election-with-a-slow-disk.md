# K85: one needed voter with slow syncs kept any primary from being elected

Status: fixed.

## Found by

The outside checks of 0.5.1, on the protocol and on leads in it.

## How it showed

With three voters up and one of them taking 1 s for a sync, the epoch rose every second and nobody won. A standby with syncs of 5 s exited after 4,100 changes of primary.

## Cause

The slow voter granted every pre-vote at once, and queued a save of its promise for each new epoch. Its vote waited for the whole queue, and a candidate ignored a vote that came after its timeout. The queue had room for 4,096.

## Fix

- A voter grants no pre-vote while its promise is being saved, or just after it has sent its vote.
- A late vote still wins its epoch, if no later one has begun.
- While one save is under way, a change of epoch or vote waits for it, so at most one is queued.

## Test

`Directed.AnElectionThatNeedsASlowDiskTakesAFewOfItsSyncs`, `Directed.AHungDiskHasOnlyOnePromiseToSave...` and `Elector.AVoteThatArrivesAfterTheTimeoutStillWinsItsEpoch`. The model already has votes of any age, and saves no epoch without a vote.

## Cost

None.

## Tries and wrong guesses

At first the slow voter granted a waiting pre-vote in the turn in which it sent its vote. On one seed of 12 that deposed the primary which it had just elected.
