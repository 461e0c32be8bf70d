# K750: damage to any batch of a shared sync passed for a torn write

Status: fixed.

## Found by

Comparing the promises with those of 0.6.0.

## How it showed

In a unit test, a voter confirmed 9 MB with one sync. After a power cut and one changed byte, it started without most of them, and reported no damage.
In 0.6.0 that could happen only to the last batch, which is [K171](K171-last-batch-passes-as-torn.md). Since [K21](K21-two-slow-disks-block-election.md), it could happen to a whole segment.

## Cause

A header calls only earlier syncs durable, so batches that share a sync cannot vouch for one another. The file `last-batch` could, but a voter never synced it.

## Fix

After a shared sync, and before it confirms anything, a voter syncs `last-batch`, and the first time also its folder. If that fails, as on a full disk, it saves the log's end in the promise, whose room is reserved.
It does neither if the promise has just named that end for a new segment. Each of those syncs counts as progress, so [K198](K198-two-syncs-count-as-one.md) stays closed.

`last-batch` is no longer written again with the same header, as it was after each vote, since a power cut could tear that copy. If it was removed, it is made again before such a sync.

The archiver ignored a failure to write or sync that file, although it relies on it. It now fails, and names the file.

The simulator and the model are unchanged. Their logs have no batches, and a damaged log is either refused or counts as an old copy.

## Test

The four `BacklogTest.IsNotTakenForTorn` cases and `RebuildTest.AnArchiveThatCannotNameItsLastBatchFails` were seen to fail. `BacklogTest.ASingleBatchTakesOneSync` holds the usual path to one sync. K21's tests are unchanged.

`test_old_segments_may_go_but_none_between_others` failed once `last-batch` was made again. It had taken that file for the oldest segment, and so had never freed one. It now removes both, and then a segment between others, as before.

## Cost

Each shared sync takes one more, so a backlog on a disk with slow syncs gets a third of its bandwidth, where it got half. That is never more syncs than 0.6.0 took, but for the folder's one.

These are the seconds from the kill of the primary in K21's lab test, in three runs each on three cores.

| Sync, ms | Code | Until a primary is elected | Until a write returns |
|---|---|---|---|
| 300 | Without this sync | 0.71, 0.72, 0.75 | 1.31, 1.33, 1.34 |
| 300 | With it | 1.12, 1.20, 1.06 | 1.72, 1.79, 1.65 |
| 500 | Without this sync | 1.24, 0.98, 1.25 | 2.24, 1.98, 2.26 |
| 500 | With it | 1.68, 1.08, 1.22 | 2.68, 2.58, 2.71 |

## Tries and wrong guesses

The first fix left the second copy in, and a vote after the backlog undid it.

Two other designs were weighed and not built. Each takes the same extra sync, since a witness must reach the disk after what it vouches for.

| Design | Why not |
|---|---|
| Always save the end in the promise | It is less code, and needs no sync of the folder. But one of K21's tests stages a torn backlog with the promise as it is afterwards, and would have had to change. |
| Confirm a shared sync only after the next, whose headers vouch for it | A lasting backlog would take no extra sync. But a backlog's end needs an empty batch, and readers of the log would be ahead of what is confirmed. |
