# K14: an archiver that was away for too long never ran again

Status: fixed.

## Found by

The project's own documents.

## How it showed

With `retain_log` at 4 MiB, 40 MB of writes during a stop ended the archive: the archiver exited with 1 at every start. The default of 1 GiB lasted about 3 s at the full rate.

## Cause

The voters keep a bounded log, and the archiver had no way to go on without a write.

## Fix

The archiver stores a backup, [records the gap and goes on](../archive.md#going-on-after-a-gap). An alert fires, and every reader of an archive refuses to cross the gap, by one rule in `StoredLog`.
The [retained log](../retained-log.md) suits the disk by default, and `status` shows how long it lasts.

Gaps themselves cannot be ruled out. Let the archiver be dead while clients overwrite one key with more random bytes than all five disks hold. The cluster must then either drop some of that log or stop taking writes.
A shorter absence also leaves a gap if no voter has kept its log. The log that a snapshot replaces is retained since
[K246](K246-snapshots-leave-a-gap-in-the-archive.md), at first only until the voter's next start, which was [K340](K340-start-drops-a-replaced-log.md).

## Test

`test_archive_gaps.py`, which replaces `test_it_resumes_after_more_than_the_kept_log_was_written`. The case of `test_it_resumes_after_every_voter_has_taken_a_snapshot` with restarts
asks for every write, and failed until K340 was fixed.

## Cost

Each gap takes a backup's room on the archive's disk, and a node's scan of its table.

## Tries and wrong guesses

This file once said that no fix could keep the other promises. That holds for the missed writes, but not for the later ones.
