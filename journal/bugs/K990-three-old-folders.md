# K990: three old copies of folders lose writes in silence

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

Three old copies, or two beside a retired voter, elect a primary that lacks acknowledged writes. Five replaced machines that hear no present voter serve old data, which is the rest of [K306](K306-replaced-voter-regains-its-seat.md).

## Cause

An old copy is the same, byte for byte, as a folder that missed the later writes. More than two bad disks are outside the fault model, but nothing says that there are more.

## Fix

Fixed wherever a running node holds a later record and has heard that it was acknowledged. A candidate that needs all five votes first makes a [last call](../last-call.md), which such a node refuses. One that misses the call does not follow the new primary, and keeps its table. `status` names it in both cases.

Without such a node, no fix is possible. Every byte that the voters and the running nodes hold is then the same as after a power cut that came before those writes, from which the cluster must start by itself. The same holds for five replaced machines that hear no other node.

A plain replica now keeps that knowledge with its kept table, and so through a clean restart. To give the writes up, an operator removes that table.

A node that is away for more epochs than the primary recalls cannot compare logs with it. But only an election by all five can lose an acknowledged record. So each point records its log's last **cold start**, and a plain replica's welcome names the primary's.
If two logs' last cold starts differ, the later is in only one of them, so they part by there. A node whose acknowledged records go further keeps its table.

## Test

`test_old_copies.py`, `OldCopies` in the simulator, `ColdStarts.ShowWhereTwoLogsHavePartedAtTheLatest`, and `WITNESS` in the model, which has neither the kept knowledge nor the cold starts. `test_they_lose_nothing_when_no_running_node_knows_better` is expected to fail.

## Cost

An election by all five takes 100 ms longer. A point has 24 more bytes.

## Tries and wrong guesses

The table's list of discarded numbers looked like a full record of cold starts. But two histories that start cold from one copy discard the same numbers, so it cannot tell them apart.

A new field in the welcome cost it one of its 47 epochs, and failed a test of `UnopenedEpochs`, in which only small frames arrive. So the cold start takes the room of the reign, which a plain replica never has.

## What is left

No fix is left for a replica that crashed, or for a cluster with none: no byte remains that differs from a sound cluster's.

One more case stays. The node is away for over 48 epochs, and meanwhile the old copies' history grows past its log and starts cold again. It then drops its copy without a warning, long after the cluster has lost the writes.
No state of a fixed size ends that: the primary would have to tell, for any earlier epoch, whether its log holds that one, which takes bits for each cold start. A longer list only moves the limit.
Two ways would end it, and neither was built. One is a list in every snapshot that grows for ever. The other is never to reload after an inexact comparison that spans a cold start, which would strand sound replicas within the fault model, where each must catch up by itself.
So the growing list is the only fix left to try, and only for this case.
