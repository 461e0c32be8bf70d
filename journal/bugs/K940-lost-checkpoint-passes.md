# K940: a voter without its checkpoint started from the log that a snapshot had replaced

Status: fixed.

## Found by

A tester, which was a model, that tested the core.

## How it showed

A voter loaded a snapshot while the cluster was idle, and was stopped. With its checkpoint removed, `inspect` found no damage, and it started 400 writes short.

## Cause

Until the next record was written, only the checkpoint's label said that the older segments were abandoned.

## Fix

The promise also keeps the label's first segment. It is saved before an install counts as done, which covers the end of a pause too, and at each start, which covers older folders. A folder whose checkpoint names a lower segment is damaged.

Two snapshots with no record between them name the same segment, so the label and the promise also count the installs.

## Test

`test_a_voter_that_has_lost_its_snapshot_does_not_start`.

`DiskTest.TheFirstOfTwoSnapshotsInARowDoesNotPassForTheSecond`.

## Cost

One more sync for each snapshot that a voter installs, and sixteen bytes in the promise.

## Tries and wrong guesses

None.
