# K224: `inspect` hid the end of a survivor's log

Status: fixed.

## Found by

A reading of the steps for a recovery.

## How it showed

If a segment older than the checkpoint was damaged, `inspect` stopped before it said where the log ends. The operator chooses the survivor by that line, and `recover` takes such a folder.

## Cause

It found the end by reading the whole log from its oldest segment.

## Fix

It shows the end from the log that a recovery needs, and then checks all of it.

## Test

`RebuildTest.InspectShowsTheEndOfASurvivorWhoseOldLogIsDamaged`, which was seen to fail without the fix.

## Cost

`inspect` reads the newest part of the log twice.

## Tries and wrong guesses

None.
