# K130: a wrong mode as a checkpoint ended cost the retained log

Status: fixed.

## Found by

The outside check of the fixes to storage.

## How it showed

After `chmod 600` for two seconds during a checkpoint, all five voters made their folders again.

## Cause

The fix of K48 tried a checkpoint again only if it was refused while it was written. A refused rename counted as a loss.

## Fix

That checkpoint is given up too, and taken again a second later.

## Test

`WatchTest.ARenameThatIsNotPermittedIsTriedAgain`.

## Cost

None.

## Tries and wrong guesses

None.
