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
What is left to try is to keep that knowledge through a replica's clean restart, which would need another way to give the writes up.

## Test

`test_old_copies.py`, `OldCopies` in the simulator, and `WITNESS` in the model. `test_they_lose_nothing_when_no_running_node_knows_better` is expected to fail.

## Cost

An election by all five takes 100 ms longer.

## Tries and wrong guesses

None.
