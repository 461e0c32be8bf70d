# K851: an empty replica served a drill that was founded with the live settings

Status: fixed.

## Found by

A tester, which was a model, by staging what [K305](K305-empty-replica-follows-a-drill.md) had left.

## How it showed

A practice cluster was founded by `init` with the live settings and key. A new replica started while the live voters stalled for 3 s. It followed the practice cluster for good.

## Cause

`cluster_prefix` was only half an id, even after `configure --cluster ID`, and a founding from `init` takes that half.

## Fix

`configure --cluster ID` writes the whole id. A founding still takes only half, so no drill fits it. An empty node with half an id joins no cluster, be it a replica or a voter, and says what to do.
A first deployment starts the voters, runs `configure --cluster`, and then starts the replicas.

## Test

`test_drill_with_live_settings.py`.

## Cost

A cluster whose settings have half an id needs `configure --cluster ID` before it gets a new or emptied node. Its present nodes are not affected.

## Tries and wrong guesses

The first fix let a replica join by half an id, and stopped it if it heard a second such cluster within 10 minutes. It still served the drill while it heard nothing else, and after a restart. That code is gone.
