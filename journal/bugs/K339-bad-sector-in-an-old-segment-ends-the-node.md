# K339: a bad sector in an old segment ended the node soon after a start

Status: fixed.

## Found by

The first version of [K338](K338-old-log-delays-proofreading.md)'s test, by accident.

## How it showed

A read of an old segment failed with `EIO` just after a start, and the voter ended with `cannot read`. Its memory could have replaced the folder, as it does when the proofreader meets such a sector ([K289](K289-damage-that-only-a-start-found.md)).

## Cause

After a start, the segments' keeper reads parts of each segment to measure it. A failure there counted as one of the disk, like a failed write.

## Fix

The keeper and the proofreader share one rule: a read that fails is damage to that file.

## Test

`WatchTest.ABadSectorThatShowsAsAnOldSegmentIsMeasuredIsMended` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
