# K175: a replica that never joined stayed on the roll

Status: fixed.

## Found by

An earlier outside check, as a lead.

## How it showed

In the simulator, an empty replica ran while the cluster had no primary, and never joined it, as one that is meant for another cluster does. Every voter then saved it as one of the cluster's, so a rise of the capacity would wait for it.

## Cause

Without a primary, a voter lists the reports of empty nodes for `status`. The next primary put all that it had listed on the roll.

## Fix

Only a replica that has reported as a member of this cluster goes on the roll, and the primary puts it there at its first report. Until that is synced, the primary's welcomes leave out the replica's nonce.
So it follows the log, but cannot bound its clock or serve a read, and no crash forgets a replica that has served.

## Test

`Directed.AReplicaThatNeverJoinedIsNotOnTheRoll` fails without the first half, and `NewReplica.IsSavedByAPrimaryThatStops` and `NewReplica.IsSavedByAPrimaryThatIsKilled` without the second. The last was an expected failure until the fix.

The model cannot express this. Its state is the five voters' logs and votes, with no plain replica, and the roll takes no part in an election, a commit or a voter's joining.

## Cost

A replica that the cluster has never had serves one sync and one more probe later.

## Tries and wrong guesses

At first a member reached the roll only with the primary's next beacon, so one could serve and be forgotten by a primary that stopped just then. `test_replicas_that_are_cut_off_while_the_voters_grow_carry_on` found that. The replicas' earlier reports as empty nodes had hidden the gap.

Saving the roll at the first report, with no wait, only narrowed the gap to one sync.

Giving no welcome at all until the sync made a new cluster's replica miss the first writes and load a snapshot, which `Loading.WritesThatTheBroadcastLostComeFromAStandby` showed.
