# K896: a replica ignored a voter that was put back

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md).

## How it showed

Only a plain replica heard a replacement take its tenure. The operator put the old machine back, and the voters accepted it. The replica refused all reads while that machine led.

## Cause

Every node learned a tenure from any frame. Voters pass on what they learn, so they come to agree. A plain replica passes on nothing.

## Fix

A plain replica learns a seat's tenure only from the beacons of the other four voters.

## Test

`ReplacedVoters.AReplicaFollowsAMachineThatTheVotersHaveTakenBack`, in the simulator.

## Cost

A replica learns of a replacement one sync and one beacon later.

## Tries and wrong guesses

None.
