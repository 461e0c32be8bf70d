# K868: a new archive skipped writes that voters still kept

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

A replaced voter became primary. A new archive began at write 102, though four voters had write 1, so an earlier backup could not roll forward.

## Cause

The archiver began at the primary's oldest write.

## Fix

It asks every voter, and starts at the oldest of their first writes.

## Test

`test_a_new_archive_starts_at_the_oldest_write_of_any_voter`.

## Cost

One more round of the voters when an archive is made. A voter that is down then is not waited for.

## Tries and wrong guesses

Asking for write 1 brought in [K929](K929-new-archive-waits-at-an-old-hole.md).
