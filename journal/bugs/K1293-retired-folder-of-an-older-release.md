# K1293: a retired folder that 0.7.0 made regains its seat

Status: open.

## Found by

A tester, which was a model, by trying the fix of [K897](K897-retired-folder-regains-its-seat.md) across an upgrade.

## How it showed

A replacement first started empty under 0.7.0, and never joined. The cluster was upgraded, and the seat was retired and filled. While that voter restarted, the first machine took the seat and shut it out. No write was lost. The same happened if 0.7.0 had done the retiring.

## Cause

An older promise has zeros in the new fields, which said that the folder had never run. And a retirement by 0.7.0 raised the tenure by one, just as a replacement does.

## Fix

The field is inverted, so every older folder counts as one from an earlier run. That covers each retirement by this release. One by 0.7.0 is left, since no folder records that it happened.

## Test

`DiskTest.AnEmptyFolderOfAnOlderVersionDoesNotPassForANewOne` shows the fix. `RetiredVoters.AFolderThatHadYetToJoinStaysOutAfterARetirementByAnOlderRelease` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Every unjoined folder of an older version could be shut out of any seat that has changed hands. That would also stop a rightful replacement that the upgrade interrupted. It was not built, for lack of time.
