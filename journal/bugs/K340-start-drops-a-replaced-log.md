# K340: a start drops the log that a snapshot has replaced

## Found by

It was part of [K14](K14-archive-breaks-for-good.md). A review found that it had lost its marked test when the rest of that was fixed.

## How it showed

While the archiver was away, each voter loaded a snapshot, and then all were restarted. The archive had a gap, though far less had been written than the voters retain.

## Cause

Only a voter's memory says how much of a replaced log is of the cluster's history ([K246](K246-snapshots-leave-a-gap-in-the-archive.md)). A start cannot tell, so it removes those segments.

## Fix

It is open. The archiver reports the gap and goes on from a backup, so the writes' results are kept, and only their record is lost. A fix would note the end of each retained part in the checkpoint's label.

## Test

One case of `test_it_resumes_after_every_voter_has_taken_a_snapshot` is expected to fail.

## Cost

None.

## Tries and wrong guesses

No fix has been tried.
