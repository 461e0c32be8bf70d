# K605: a survivor did not know of a replica that had just begun to serve

Status: fixed.

## Found by

`test_recover_refuses_a_survivor_that_is_behind_another`, which failed once in CI.

## How it showed

Two replicas joined half a second after the voters. A standby was stopped just after they began to serve, and `recover` on its folder did not ask for an account of either.

## Cause

A replica serves once the primary has saved its number. The standbys learned of it only from the primary's next beacon, which can be 10 ms later with the default timers, and far later with a long `election`.

## Fix

The primary sends its roll to the other voters in the turn in which it first hears a replica, which is before that replica may serve. The beacons still repair a lost frame.
A voter that was stopped before a replica joined cannot know of it, so `recover` also [asks the running nodes](../accounting-for-survivors.md).

## Test

`NewReplica.IsSavedByAStandbyThatStops` fails without the fix. The cluster test is unchanged.

## Cost

At most four frames for each replica, once in a cluster's life.

## Tries and wrong guesses

None.
