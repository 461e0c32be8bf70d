# K1283: a spare segment that was cut while it was made kept its folder from starting

Status: fixed.

## Found by

A tester, which is a model, in a run that cut temporary files at random.

## How it showed

Another program cut `spare.tmp` after its reservation. The voter gave it a segment's name, reported no trouble, and stopped cleanly. Its next start refused the folder. No write was lost.

## Cause

Nothing compared the file's size with its label before the rename, which noted the cut size as the one to guard.

## Fix

That of [K1284](K1284-checkpoint-cut-before-its-rename.md): the rename checks the size.

## Test

`CutDraft.OfASpareIsNoticed`, which failed without the fix.

## Cost

As for K1284.

## Tries and wrong guesses

A spare was thought to need no check, since it holds nothing. But a start checks its size.
