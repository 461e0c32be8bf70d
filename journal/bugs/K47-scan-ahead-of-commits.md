# K47: a primary's scan ran ahead of its commits

Status: fixed.

## Found by

The outside checks of 0.5.1, on storage and on the clients' record.

## How it showed

Three standbys stalled for half a second while the primary wrote a checkpoint of a full table, and a client replaced small values by large ones. After a power cut the primary could not load that checkpoint.

## Cause

A primary's table holds up to 4 MiB of log that is not committed, and a snapshot gets a record only once it is committed. The scan went on meanwhile, so the stream held many new entries before the removals that had made room for them.

## Fix

The loader of [K46](K46-checkpoint-does-not-fit.md) keeps such entries aside, which opens the files that exist. The writer now scans on only once its tap has passed the newest write that the scan has shown, so at most one chunk is ever kept aside.

## Test

`Snapshot.ScansNoFurtherWhileItIsAheadOfItsRecords`, the stalled commits in `FullTable`, and the folder `stalled-commits` in `test_crowded_checkpoints.py`.

## Cost

A scan on a primary waits for a commit after each chunk that holds an uncommitted write. That is rare in a large table.

## Tries and wrong guesses

None.
