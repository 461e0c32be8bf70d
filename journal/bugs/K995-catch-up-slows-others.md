# K995: catching up slows the others

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

In an overload, one paused replica cost writers a third of their rate, or two thirds behind a full link. Three slowed writers with no overload. On shared cores, [the others' p99 rose](../returning-replica.md) by up to 88%.

## Cause

A replica with no time to spare gains only if writers leave it room, which the fix of [K22](K22-behind-until-overload-ends.md) makes them do.

## Fix

Left to try: always hold the pace a fixed share below capacity, so that a catch-up changes nobody's rate. Or send the snapshot over a second network.

## Test

In `FullSize.APausedReplicaCatchesUpWhileAnOverloadLasts`, the check that writers keep their rate is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
