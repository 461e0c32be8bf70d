# K271: The runbook for a recovery destroyed writes that only a replica held

Status: fixed.

## Found by

A review of the open bugs of 0.6.0, on a running lab.

## How it showed

Four voters were gone, and the fifth had been stopped for a while. A replica held 100 acknowledged writes that the survivor lacked. `backup` refused that replica as `STALE`, `recover` succeeded, and the runbook's last step restarted the replica into the new cluster.

## Cause

Recovery counted only disks as copies. A backup needed a primary three times over: to prove the node fresh, to compare its hash, and to acknowledge its last write.

## Fix

`backup --last-known` saves a stale node's whole table in a marked file, whose unproven numbers a restore discards. `recover` [accounts for the replicas](../accounting-for-survivors.md) as for the voters.
The runbook stops no replica before its last step. `status` names the node that holds the most, and the messages that advise moving a replica to a new cluster say to save it first. A node that hears no voter no longer suggests empty voters, since it may only be cut off.

## Test

`test_writes_that_only_a_replica_holds_are_kept` follows the runbook, also with a replica that was restarted. `test_every_role_gives_a_whole_state_after_voters_are_lost_under_load` saves a former primary, a standby and a replica.
`RebuildTest.ALastKnownStateKeepsItsWritesAndLosesItsUnprovenNumbers` checks the numbers and the mark.

## Cost

Each probe is 16 bytes longer.

## Tries and wrong guesses

None beyond the options in the [design's entry](../accounting-for-survivors.md).
