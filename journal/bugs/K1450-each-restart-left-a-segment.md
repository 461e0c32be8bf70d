# K1450: Each restart of a voter left one more segment

Status: fixed.

## Found by

The checks of release 0.8.0, in which five voters stalled after 320 restarts on a lab's small disks. A probe then counted 4 segments before 30 restarts of one voter, and 34 after them.

## How it showed

The files piled up on a quiet cluster, or in a loop of restarts. Each took an inode, and each start and each round of the proofreader opened them all. The stall itself was not staged again, so that it came from a lack of inodes is a guess.

## Cause

Each start began a new segment, since the end of the last might be torn. A segment goes only once the log has outgrown what it retains, which is counted in bytes, and these held a few kilobytes each.

## Fix

A start goes on in the newest segment, if [stamps](../sector-stamps.md) show that no write has reached anything beyond its last batch. So only a power cut in the middle of a write, a truncation, a sparse copy or an upgrade leaves a segment that is not full.

## Test

`DiskTest.ARestartGoesOnInTheSameSegment` and `test_restarts_add_no_segments`. `LastBatchTest.AVoterStartsFromATearAndWritesOn` checks that a torn segment is left alone. Unit tests that made segments by restarting now call `end_segment`.

## Cost

A start with a kept table now also reads the unused rest of its newest segment, which is at most 64 MiB. Other starts did so already. The first write after a start saves the sync of the promise that named a new segment.

## Tries and wrong guesses

These were considered, and not built.

- A limit on the number of segments needs a checkpoint before it can drop any, and would take the log away from consumers of feeds.
- Writing over a torn batch is unsafe. A whole batch of the same sync may lie behind it, with the right salt and offset, and a later log could run into it, or a search for a position could find it.

An archiver still begins a segment at each start. An archive keeps everything anyway, and its finished segments may be moved away.
