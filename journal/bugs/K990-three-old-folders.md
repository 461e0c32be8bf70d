# K990: three old copies of folders lose writes in silence

Status: limit.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

Three old copies, or two beside a retired voter, elect a primary that lacks acknowledged writes. Five replaced machines that hear no present voter serve old data, which is the rest of [K306](K306-replaced-voter-regains-its-seat.md).

## Cause

An old copy is the same, byte for byte, as a folder that missed the later writes. More than two bad disks are outside the fault model, but nothing says that there are more.

## Fix

Fixed wherever a running node holds a later record and has heard that it was acknowledged. A candidate that needs all five votes first makes a [last call](../last-call.md), which such a node refuses. One that misses the call does not follow the new primary, and keeps its table. `status` names it in both cases.

That was release 0.8.0, with a proof that a replica which had crashed could do nothing. The proof assumed that it keeps nothing on disk. It now keeps [a witness](../witness.md) there, and every snapshot lists the last 128 cold starts, for a witness whose epoch the primary has forgotten.

## Test

`test_old_copies.py`, `OldCopies`, `LastCopy` and `LongAway` in the simulator, `Witness`, `WitnessFiles`, and `WITNESS` and `KEPT_WITNESS` in the model. Every simulated run fails if a witness finds fault with sound voters.

## Cost

An election by all five takes 100 ms longer. The witness's costs are [in its entry](../witness.md#costs).

## Tries and wrong guesses

The table's list of discarded numbers looked like a full record of cold starts. But two histories that start cold from one copy discard the same numbers, so it cannot tell them apart.

A new field in the welcome cost it one of its 47 epochs, and failed a test of `UnopenedEpochs`, in which only small frames arrive. So the answer about cold starts takes the room of the reign, which a plain replica never has.

Release 0.8.0 compared only the last cold starts of two logs. That missed a loss once the old copies' history had grown past the witness's log and started cold again.

## What is left

Three old folders that no witness outlived are a limit of the fault model. Every byte that the running machines hold is then the same as after a power cut that came before those writes, from which the cluster must start by itself.
`test_they_lose_nothing_that_no_witness_outlived` shows it.
