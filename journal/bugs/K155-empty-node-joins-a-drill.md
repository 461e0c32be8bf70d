# K155: an empty node joined a drill while its own cluster had no primary

Status: fixed.

## Found by

The second outside check of the fixes to the protocol.

## How it showed

Four voters were back after a power cut, beside a drill with the same key. An empty voter and an empty replica joined the drill for good, and the replica served the drill's values as fresh.

## Cause

Only a primary's frames counted as a cluster that the node had heard.

## Fix

Every frame of a voter that is a member counts, and an empty node neither follows, votes nor stands while it knows of another cluster than the one that asks. A primary or three voters are remembered until a restart, and fewer for 100 beacons.

## Test

`TwoClusters.*` in the simulator.

## Cost

While a voter runs with another cluster's folder, an empty node with no `cluster` setting joins nobody. It says why, and joins a second after that voter stops.

## Tries and wrong guesses

Remembering every voter until a restart was considered and not built: one wrong folder would have kept empty nodes out even after its removal.
