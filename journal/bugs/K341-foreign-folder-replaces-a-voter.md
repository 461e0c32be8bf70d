# K341: a folder of another cluster could shut a voter out for good

Status: fixed.

## Found by

A review of [K306](K306-replaced-voter-regains-its-seat.md)'s fix, before any release had it.

## How it showed

After a power cut, voter 4 started empty, and voter 3 started with a folder of another cluster, in which it had been a replacement. The mistake was put right.
All five then ignored voter 3's own folder as replaced, so the cluster could not start unless that folder was given up.

## Cause

An empty voter hears candidates of any cluster. It noted the stranger's tenure for seat 3, and later told its own cluster.

## Fix

Tenures are learnt and compared only in messages of the node's own cluster.

## Test

`test_a_folder_of_another_cluster_replaces_no_voter` and `ReplacedVoters.ACandidateOfAnotherClusterReplacesNobody` fail without the fix.
The model has no search with both a replacement and a foreign folder, and the simulator's random foreign folders all have tenure 0, so neither showed it.

## Cost

One comparison for each frame.

## Tries and wrong guesses

None.
