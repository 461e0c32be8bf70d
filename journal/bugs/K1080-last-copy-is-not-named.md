# K1080: the replica with the last copy is called stopped or cut off

Status: fixed.

## Found by

A model that tested the fix of [K990](K990-three-old-folders.md).

## How it showed

Three old copies elected a primary while a replica was cut off. The replica's epoch was not below theirs. Afterwards `status` said only that it was not heard, so an operator would restart it, and destroy the last copy of acknowledged writes.

## Cause

A node drops the frames of a primary whose epoch or tenure is over, so it never compared the logs. It also reported at the slow rate of a node without a primary, which `status` takes for silence when there is one.

## Fix

A node that hears no other primary compares its log with such a primary's answers (`Rival`). If that primary lacks an acknowledged record, and standbys then confirm a later stamp of its, the node raises the trouble, and reports at the usual rate.
That takes about three slow probes, or 3 s with the default timers. Until then it looks cut off.

## Test

In `test_old_copies.py`: `test_a_replica_that_missed_their_election_does_not_follow_them[later-epoch]` and `test_a_replica_that_missed_the_election_of_a_replaced_voter_is_named`.

## Cost

A node in that state broadcasts its probes ten times as often.

## Tries and wrong guesses

Comparing the logs alone was not built. A primary that has been deposed, and has yet to learn so, also answers probes and lacks acknowledged records. A false alarm would send the operator to a restore.
