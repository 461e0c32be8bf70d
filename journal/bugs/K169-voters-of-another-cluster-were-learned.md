# K169: A client kept the voters that another cluster had told of

Status: fixed.

## Found by

The outside check of the fixes to the clients, as a lead.

## How it showed

A client listed a drill's node before a live replica. The drill's node refused its first read, and the replica served it. When that replica died, reads were refused, though all five live voters served.

## Cause

A client learns voters from every node that it meets, and is bound to a cluster only by its first result. It kept the drill's five, so it never asked for its own, and spent its tries on those.

## Fix

Each voter is kept with the id of the cluster that told of it. Once the client is bound, those of another are neither counted nor asked, unless they are listed.

## Test

`Cluster.VotersThatAnotherClusterToldOfAreForgotten` and `test_voters_that_another_cluster_told_of_are_forgotten`. Both fail without the fix.

## Cost

None.

## Tries and wrong guesses

Learning nothing until the client is bound would keep a first write from finding a primary that is not listed.
