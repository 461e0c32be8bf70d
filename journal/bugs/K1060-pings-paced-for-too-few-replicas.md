# K1060: the first nodes to join paced their pings for too few replicas

Status: fixed.

## Found by

The simulator's tests, after the fix of K3. No release had this bug.

## How it showed

With 60 plain replicas, a busy or lossy node that had no lag refused reads for 2 to 10 ms. Three tests failed on about a third of their seeds.

## Cause

A node took the number of replicas from its last welcome, which for the first to join was 0 or 9. Until its next probe, it pinged far too often, and each answer proved only a few milliseconds.

## Fix

It takes that number from every frame's marks.

## Test

`FullSize.AStandbyThatLosesMostFramesServesAndStillHelpsToCommit` and `FullSize.AllServeSoonAfterThePrimaryIsKilledInAnOverload` each failed on 6 of 16 seeds without the fix, and on none with it.

## Cost

None. A cluster that really is small keeps the short proofs, so a node there that loses most of its frames refuses more reads than under 0.7.0.

## Tries and wrong guesses

The tests were first thought to pass only by the luck of their seeds, because a build that was taken for the old code failed as often. That build already had pings.
Letting standbys ping four times as often helped two other tests, and hid the cause.
