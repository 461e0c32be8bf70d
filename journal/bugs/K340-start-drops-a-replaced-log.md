# K340: a start drops the log that a snapshot has replaced

Status: fixed.

## Found by

It was part of [K14](K14-archive-breaks-for-good.md). A review found that it had lost its marked test when the rest of that was fixed.

## How it showed

While the archiver was away, each voter loaded a snapshot, and then all were restarted. The archive had a gap, though far less had been written than the voters retain.

## Cause

Only a voter's memory said how much of a replaced log is of the cluster's history ([K246](K246-snapshots-leave-a-gap-in-the-archive.md)). A start could not tell, so it removed those segments.

## Fix

The checkpoint's label names each retained part: a run of segments with no gap in their numbers, and the position at which it ends. One rename installs the snapshot, abandons the old log and cuts every earlier part to what the snapshot shares.
So no power cut leaves a part beside a checkpoint of another history.

A start walks each part back from its last segment, which must have the salt in the label. It stops at a segment that is missing or damaged, because only the start of that one said where a truncation had cut the one before.
Trimming needs no new label, since it takes the oldest segment first.

The label holds the newest 64 parts. A voter that makes its folder again still drops its whole log.

## Test

`test_it_resumes_after_every_voter_has_taken_a_snapshot` has lost its mark. The five `ReplacedLog` tests cover later checkpoints, trimming, the limit, damage, another folder's segment, and a power cut before each sync or rename of two installs and two starts.
All but the one with another folder's segment fail without the fix.

## Cost

2,048 bytes of the label that were unused. A start reads the first blocks of each retained segment.

## Tries and wrong guesses

These were dropped on paper:

- **One end for all that is retained.** Two snapshots leave two stray tails, and the first may lie wholly below the start of the next log.
- **A file of its own.** A second snapshot can undo some of what the first retained, so that file would have to change at the same instant as the checkpoint.
- **An empty segment that cuts the old log, as a truncation's does.** Before the rename it would drop records that the voter has confirmed, and after it a power cut could lose the cut.
