# K246: snapshots on all five voters left a gap in the archive

Status: fixed.

## Found by

The outside check of 0.6.0, on damaged tables. It saw the archiver exit twice, and could not repeat that.

## How it showed

With the archiver away for a few seconds, each voter's table was damaged in turn, and reloaded from a peer. The archiver then exited with "the log no longer reaches back",
though a thousandth of `storage.retain_log` had been written. The cluster lost nothing, but those writes never reached the archive.

## Cause

A voter that installed a snapshot, or resumed a paused log, removed its whole old log. Once the fifth had done so, nobody had the writes before the earliest of their snapshots.

## Fix

The voter retains the part of its old log that leads to the snapshot, which it tells by their epochs. That part counts towards `storage.retain_log`, and is trimmed first.
`LOG` reads from it, and fails where it ends, so it never skips a write. Each voter lacks the writes made while it had no table, but those are on the voters that acknowledged them.
`archive` and `changes` now ask a voter whose log starts too late before they give it up.

No replay, election or catch-up reads that part, so the model is unchanged. At first the next start removed it, which was [K340](K340-start-drops-a-replaced-log.md).

## Test

`test_it_resumes_after_every_voter_has_taken_a_snapshot`, which was seen to fail without the fix, and `DiskTest.WhatAReplacedLogSharesWithTheSnapshotIsRetainedLikeAnyOther`.
At every install, the simulator checks that what is retained is of the snapshot's history.

## Cost

A folder no longer shrinks at once after a snapshot. It stays within its documented size.

## Tries and wrong guesses

Three tries with a running archiver did not show it, since that one has only milliseconds in which to fall behind.
Keeping only what the voter knew to be acknowledged would be simpler. It misses the last writes of the last primary with a table, which are acknowledged by way of the others' snapshots.
