# K837: a cursor by time skipped writes

Status: open.

## Found by

A model that tested 0.7.0's feeds, by reading the code and staging the case.

## How it showed

The date was stepped back by a minute after a write, and a standby was replaced. Asked for the writes from just before that one, it gave none, and `changes --from-time` succeeded without it.

## Cause

An early first record was taken as proof that the log began early enough.

## Fix

A primary marks each record's time if an earlier write has a later one, which it knows from [its point](K836-restore-kept-a-write-after-its-time.md). Only an early record without that mark is such a proof, at a log's start or after an archive's gap.
Without one, a node says `GONE` and `changes` fails. Records of 0.7.0 have no marks, and no checksum, which tells them apart. So none of them is such a proof.

It stays open if the upgrade comes before the date has caught up with a step that the voter's log no longer holds. No file of 0.7.0 has the latest time, so the first new records cannot be marked.

## Test

`test_a_log_that_begins_after_the_step_skips_no_write_by_time` and `TimeSearch.APartOfALogFindsTheSameWriteOrNone`.

`TimeSearch.APartOfAnEarlierVersionsLogFindsTheSameWriteOrNone` shows both. Its last check is expected to fail.

## Cost

A comparison for each record. A log that begins after a step answers no search by time until the date has passed the latest stamp again.

Nor does a log that begins after write 1, for a time before the upgrade. `changes` then names the `--from` to give.

## Tries and wrong guesses

The latest time could be kept with each segment, but the ring and archives would each need their own copy. Stamps that never go back would need no mark, but one date that was years ahead would freeze them all.
