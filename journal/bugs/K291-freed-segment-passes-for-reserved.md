# K291: a segment whose end was freed could be reused without a reservation

Status: fixed.

## Found by

A lead from reading, in an outside check of 0.6.0, which was staged later.

## How it showed

A snapshot was installed while the unused end of an old segment was being freed. That file later became a spare of 2 MiB with only 12 KiB reserved. On a full disk, a write to it would fail and end the node, where the log should have waited for room.

## Cause

The install had moved the segment from the log to what is retained of the old log. The catalog looked for it only in the log, so it never noted that its end was freed.

## Fix

The catalog also looks among the retained and the abandoned segments.

## Test

`SegmentKeeper.ASegmentWhoseEndIsFreedDuringAnInstallIsReservedBeforeItsNextUse` holds the call that frees, and fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
