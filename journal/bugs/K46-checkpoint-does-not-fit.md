# K46: a full table's checkpoint did not fit a table of that size

Status: fixed.

## Found by

The outside checks of 0.5.1, on the clients' record and on leads about storage.

## How it showed

With no fault, a client replaced small values by large ones in a nearly full table while the voters wrote their checkpoints. After a power cut all five exited
with "checkpoint is damaged: the snapshot does not fit", and advised moving the folders away.

## Cause

The loader put a checkpoint's omitted records off until the table had grown by a 1,024th, and put entries in the meantime. Those entries could be newer than the
removals that had made room for them. It looked at the growth only at the next `omitted` block, of which there is none once writes stop. And it measured net growth, which values that shrink
hold at zero. The error was then blamed on the file.

## Fix

An entry whose last write has not been replayed waits outside the table (`EarlyEntries`). Before each run of records, the loader drops the waiting entries whose keys the run puts, and puts those that the run reaches.
So each key in the table has the size that it had in the source at the point replayed, and the load needs no margin at all. That holds for any interleaving, so it opens the files of 0.5.1 too.
Records are put off by the bytes of entries loaded, which now only bounds what waits.

A table that is too small throws `TableError`, which says to raise `memory` and is never called damage.

## Test

`FullTable` in `src/state/snapshot/full_table_test.cpp` keeps a table full with seeded changes during the scan, for checkpoints, backups and peers' snapshots. After each block the copy may use no more than its source ever did.
`test_crowded_checkpoints.py` opens two folders that 0.5.1 wrote and cannot load. `SnapshotFile.IsNotCalledDamagedWhenTheTableFindsNoRoom` holds the message.

## Cost

While any entry waits, each run of records is decoded once more, on one thread. Reads and writes cost the same.

## Tries and wrong guesses

Replaying the owed records before each block of entries was the first plan. It does not open the files of [K47](K47-scan-ahead-of-commits.md), whose entries stand before their records in the stream itself, and it still leans on the table's margin.
