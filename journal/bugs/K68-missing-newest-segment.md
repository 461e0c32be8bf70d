# K68: a voter started without its newest segment, or without any log

Status: fixed.

## Found by

The outside checks of 0.5.1, on storage, bad input and the data tools.

## How it showed

With the newest written segment gone on all five, the cluster served without 131 of 300 acknowledged writes, and `inspect` passed the folders.
`inspect` also disowned the label of an archive.

## Cause

Nothing recorded where the log should end, or that a log had begun after a snapshot from a peer.

## Fix

The promise names the newest written segment before anything in it is reported as synced, and every reader of a folder checks that. In a folder of an earlier
version the gap before the spares stands in for it, until the first start.

## Test

`DiskTest.AMissingOrOlderNewestSegmentStopsTheStart`, `AMissingLogStopsTheStartAfterASnapshotToo` and `RebuildTest.InspectKnowsAnArchivesLabel`.

## Cost

One more sync on the log's thread for each segment, and for each start or truncation.

## Tries and wrong guesses

At first any gap before the spares counted as a loss, which was K128. The gap now counts only before all three spares
(`test_a_folder_of_an_earlier_release_may_lack_a_spare_but_not_its_newest_segment`).
