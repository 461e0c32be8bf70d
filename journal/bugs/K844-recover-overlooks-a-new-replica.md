# K844: `recover` overlooked a new replica that held acknowledged writes

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

A replica joined while one standby was slow, deaf or stopped. The other four voters were destroyed, and the replica was cut off. `recover` asked nothing about it, and an acknowledged write was lost.

## Cause

The roll call expected only the replicas that the survivor had synced. This is the rest of [K605](K605-survivor-misses-a-new-replica.md).

## Fix

`recover` refuses until `--replicas` lists the cluster's plain replicas, and wants an account of each. The survivor's own roll still catches a list that is too short. See [the decision](../listing-replicas.md).

## Test

`test_recover_wants_an_account_of_a_replica_that_the_survivor_never_knew`.

## Cost

One more required option, so a script that runs `recover` must change.

## Tries and wrong guesses

See the decision.
