# K336: the retained log grew into a quota, and the voter stopped for good

Status: fixed.

## Found by

A review of the [retained log's new size](../retained-log.md), before any release had it.

## How it showed

A voter had a quota of the documented size, on a disk with 73 GB free. After about 4,600 small writes it could reserve no segment, and synced nothing more. Voters with equal quotas would all stop at about the same write.

A lab's five voters could also take five twelfths of their machine's free disk.

## Cause

The share is reckoned from the file system's free space, which shows no quota. The keeper saw plenty of room, so it dropped no old segment, and kept asking for a new one. No setting bounded the share, since the padding of a `retain_log` may fill it too.

## Fix

A voter that is refused room with `EDQUOT`, for a segment or a checkpoint, gives up its share until its next start. It then takes what 0.6.0 did.

Some limits refuse nothing until it is too late, such as a thin volume's or a container's. `storage.largest_share` is for those, and the lab sets it to 1 GiB.

## Test

`SegmentKeeper.AQuotaOfTheDocumentedSizeStopsNoLog` and `test_a_labs_voters_retain_a_gibibyte_on_any_disk` fail without the fix. The first plays the quota in `posix_fallocate`. No real quota was tried.

## Cost

A voter with a large quota drops from all of it to 1 GiB of log, unless `largest_share` keeps it below that quota.

## Tries and wrong guesses

Recycling the oldest segment whenever a new one is refused was weighed. The log would then keep the whole quota, and leave a checkpoint none.
