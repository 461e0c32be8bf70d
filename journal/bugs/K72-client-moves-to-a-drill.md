# K72: a client moved to a drill

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader.

## How it showed

A known address was given to a restored drill. After one slow answer, the client left its healthy primary for the drill's, and 99
of 100 acknowledged writes went there.

## Cause

No library looked at `cluster_id`.

## Fix

A client binds the id of the first node whose result it uses, and counts a node with another as lost, for reads too. It binds no
earlier, because a founding voter's id can still change. A witness of another cluster is ignored.

## Test

`Cluster.AClientNeverMovesToAnotherCluster`, `Cluster.AnotherClustersEpochDeposesNoPrimary` and
`test_a_client_never_moves_to_another_cluster`.

## Cost

Programs must make new clients after a restore or a recovery. Each new connection for reads asks `INFO` once more.

## Tries and wrong guesses

Following another id once no node of the old one answers would keep clients running through a restore, but a client that is cut
off cannot tell that from a drill.
