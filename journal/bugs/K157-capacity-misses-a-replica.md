# K157: `capacity` missed a replica that the winner of a cold start had never heard

Status: fixed.

## Found by

The second outside check of the fixes to the protocol.

## How it showed

A replica was added to an idle cluster while one voter was down. That voter won the next cold start, and `capacity` succeeded without naming the replica, which was down and then exited at every start.

## Cause

The roll of replicas went only from the primary to the standbys.

## Fix

Every voter's beacon carries the roll, and every voter merges them all.

## Test

`Directed.EveryVoterLearnsOfAReplicaThatOnlyAStandbyHasSaved`.

## Cost

A voter merges four rolls in each beacon interval. Beacons are padded, so they are no longer.

## Tries and wrong guesses

None.
