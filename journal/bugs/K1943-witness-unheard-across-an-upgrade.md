# K1943: voters that were put back to before an upgrade did not hear their witnesses

Status: fixed.

## Found by

Found by a tester, which is a model. It went back after `upgrade finish` as an operator of virtual machines might, with old copies of all five voters and the earlier release.

## How it showed

The voters elected a primary and served without an acknowledged write, though two plain replicas ran and knew of it. `status` said only that frames of an incompatible version were ignored. Without `upgrade finish`, the same steps stopped the election.

## Cause

The witnesses heard the last call and objected, but in the later format, which those voters cannot read.

## Fix

A plain replica answers a request for votes in the format of that request. That was too little, as [K2080](K2080-witnesses-half-heard-across-an-upgrade.md) showed.

## Test

`test_a_witness_stops_voters_that_were_all_put_back_to_before_the_upgrade`. `RolledBack` in the simulator and `ROLLBACKS` in `gate.pml` stage it too.

## Cost

None.

## Tries and wrong guesses

The earlier release could instead refuse to lead while it hears a later format. But it cannot authenticate such a frame, so a drill on the same segment would stop a cold start.
