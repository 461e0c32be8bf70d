# K83: `capacity` counted voters that had not joined

Status: fixed.

## Found by

The outside check of 0.5.1, on operations.

## How it showed

Two larger voters were still loading, and a small one was named in `--without`. The rise was accepted, the small voter exited, and the two joined voters that remained could neither write nor elect.

## Cause

The check counted every voter that had lately reported enough `memory`.

## Fix

It counts only standbys that have joined and are confirming, so not one whose log is paused or whose files are gone. A new cluster's first capacity likewise rests only on reports that its primary has heard since it was elected.

## Test

`UnequalSettings.TheCapacityRisesOnlyOnceTwoStandbysWithRoomHaveJoined`.

## Cost

None.

## Tries and wrong guesses

None.
