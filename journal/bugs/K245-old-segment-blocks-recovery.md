# K245: the loss of a needless segment blocked a recovery

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

A survivor's segment from before its checkpoint was missing, cut short, or damaged at its start. `inspect` showed no end, and `recover` and `restore --log` failed, though all that they need was whole.

## Cause

[K224](K224-inspect-hides-the-end.md) covered only damage inside such a segment. Every reader of a folder first opened all its segments.

## Fix

If that fails, the tools take the unbroken run of segments that ends with the newest, provided that it reaches back to the checkpoint, and say so. `inspect` shows the end and then reports the damage.
`recover` removes the segments before that run, so that the folder starts. A voter still refuses a damaged folder.

## Test

`RebuildTest.NoLossOfASegmentThatTheCheckpointHasPassedBlocksASurvivor` was seen to fail without the fix. The finder's script passes.

## Cost

None.

## Tries and wrong guesses

None.
