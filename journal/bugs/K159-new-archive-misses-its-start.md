# K159: a new archive exited if the oldest write was dropped while it made its folder

Status: fixed.

## Found by

A reading of the archiver, in the search for the cause of [a flaky test](../flaky-tests.md#an-archiver-that-was-away-for-too-long).

## How it showed

With no `--from`, `tidecast archive` on a new folder ended with "the log no longer reaches back to write 1: it starts at 340". Nothing was lost.

## Cause

It asked for the oldest write, made and synced its folder, and then insisted on that write. A busy cluster drops its oldest segment all the time. 0.5.1 does the same.

## Fix

Until it has its first record, an archive with no `--from` goes on from the oldest write that a voter still has.

## Test

`test_a_new_archive_starts_at_what_is_left_once_its_folder_is_ready`, which fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
