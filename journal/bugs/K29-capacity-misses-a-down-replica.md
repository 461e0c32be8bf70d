# K29: `capacity` missed a replica that had been down since the last full stop

Status: fixed.

## Found by

The project's documents, as a caveat. An outside check then showed it on real nodes.

## How it showed

A replica was stopped, and all the voters restarted together. `capacity` succeeded without naming the replica, which then exited at every start.

## Cause

The roll of replicas passed from primary to primary in beacons, and was only in memory.

## Fix

Every voter saves the roll with its promise whenever it grows, and starts from that.

## Test

`test_a_replica_that_is_down_is_missed_after_all_the_voters_have_restarted`.

## Cost

One sync on each voter when a new replica is first heard. A replica that is gone for good must be named in `--without` at every rise.

## Tries and wrong guesses

None.
