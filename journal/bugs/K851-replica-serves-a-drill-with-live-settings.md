# K851: an empty replica served a drill that was founded with the live settings

Status: open.

## Found by

A tester, which was a model, by staging what [K305](K305-empty-replica-follows-a-drill.md) had left.

## How it showed

A practice cluster was founded by `init` with the live settings and key. A new replica started while the live voters stalled for 3 s. It followed the practice cluster for good.

## Cause

`cluster_prefix` was only half an id, even after `configure --cluster ID`, and a founding from `init` takes that half.

## Fix

Two parts are in:

- `configure --cluster ID` writes the whole id, and the guide to deploying ends with that step. A founding still takes only half, so no drill fits.
- A replica that chose by half an id refuses reads once it hears a primary of a second cluster that fits, within 10 minutes.

With half an id, a replica still serves the drill while it hears nothing else, and after a restart. It cannot tell: such a drill is made by the same steps as the first deployment.

What is left to try is that a plain replica never joins by half an id. A first deployment would then start the voters, run `configure --cluster`, and only then start the replicas. Or `configure` could tie the prefix to the address of the voter that may found the cluster.

## Test

`test_drill_with_live_settings.py`. The case of half an id while the live cluster stalls is expected to fail.

## Cost

One comparison for each frame. Under half an id, such a drill stops the live replicas that first joined less than 10 minutes before it is heard.

## Tries and wrong guesses

A doubt without a time limit was weighed, and not built: one drill would stop every replica that had not restarted since it joined.
