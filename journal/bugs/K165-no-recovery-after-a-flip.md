# K165: a cluster did not recover from a damaged table

Status: fixed.

## Found by

The simulator, on 20,000 fresh seeds.

## How it showed

In seeds 770009085 and 770016022 no client was answered long after the last fault, and a voter was left `damaged`. In 770009352 and 770010440 a node could not load a snapshot that the simulator took for sound.

## Cause

There were two.

**A suspect voter held up every opening.** Its hash had differed from the primary's, and the primary was lost before the voter gave its table up. Its log was paused, or its files were gone, so it needed a checkpoint before it could vote or confirm. Since [K7](K7-checkpoint-of-a-damaged-table.md) none is taken of a suspect table, and only an open epoch ends the suspicion. An election by all five therefore waited for ever.

**A put or a removal turned damage into a wrong hash.** It took the old entry's flipped sizes or check off the running hash. All entries were then whole, so the scrub found nothing, and every snapshot of that table was refused.
The refusal was right, and the simulator had merely lost track of the flip. But once it was allowed to go on, 770010440 showed an outage. That node became primary, the only other voter with a table gave its own up for differing, and four voters asked for the primary's snapshot for ever.

## Fix

A suspect voter that may be holding up an opening gives its table up after twenty election timeouts. It can then vote, and take a snapshot.

A put or a removal verifies the entry that it replaces, and otherwise changes nothing. So a flip cannot leave a wrong hash without leaving damage that the node finds by itself.

The simulator now counts a flip as gone only if the whole table and its hash are sound. A damaged donor gives its snapshot, where the simulator used to break the transfer off, and only such a snapshot may be refused.

## Test

`LostFiles.AVoterWhoseHashDiffersDoesNotKeepAnEpochFromOpening`, `SlowDisk.APausedStandbyWhoseHashDiffersDoesNotBlockAnElectionForEver`, `Damage.APutOrARemovalFindsAnyFlippedBitOfWhatItReplaces` and `DamageProperty`. Each failed before the fix, and the four seeds now pass.

## Cost

A voter may give up a sound table, if the lost primary's was the wrong one. For the verifying, see [K164](K164-guard-passes-after-a-flip.md).

## Tries and wrong guesses

The two refused snapshots were first taken for a false alarm alone. Mending only the simulator showed the outage.
