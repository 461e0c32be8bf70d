# K45: the cluster never served again after many elections that opened no epoch

Status: fixed.

## Found by

The outside checks of 0.5.1, on the protocol and on leads in it.

## How it showed

A voter that the opening needed was kept from its snapshot for 48 elections: by a full disk, a crash loop, an outage of the catch-up ports, link flaps or a paused log. Once the fault had ended it refused every snapshot
as "not of the primary's history". Restarting every node did not help.

## Cause

That of [K44](K44-write-lost-after-unopened-epochs.md). Every snapshot ends in the last epoch that was applied, and that had left the primary's history. No table could apply more until an epoch opened.

Each try for a snapshot also made a new ring on the node's thread. With a large `retransmit_buffer` that stall alone caused the next election.

## Fix

That of K44. A start finds the unapplied epochs in its log, so the folders that 0.5.1 left need no migration. A voter keeps the tail's ring from one try to the next.

## Test

`UnopenedEpochs.AnEmptyVoterThatTheOpeningNeedsGetsItsSnapshot`, and `test_folders_with_more_unopened_epochs_than_a_history_holds_start`, on folders that 0.5.1 wrote and cannot start.

With a history of 3 and no new fault, the old code stalled in 104 of 3,000 simulator seeds. `sim_test` now runs 200 seeds so. The model finds the stall with `HISTORY=3 WITHOUT=unapplied_epochs_are_known`.

## Cost

None beyond K44's.

## Tries and wrong guesses

None.
