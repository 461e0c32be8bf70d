# K7: a checkpoint or backup of a damaged table could not be loaded

Status: fixed.

## Found by

The project's journal, and the outside check of 0.5.1, on known bugs.

## How it showed

After damage to a standby's table, its next checkpoint replaced the good one, passed `inspect`, and stopped the voter at its next start. A backup did the same to `restore`.

## Cause

A scan took any cell with a hole's mark for a hole, and zeros for an empty entry, and so left the entry out. And a change to a damaged entry leaves a running hash that no load reaches, which the snapshot's end recorded before the node had found out.

## Fix

The scan verifies holes, and refuses zeros. A checkpoint or a backup ends only once the hash at its end, or later, has agreed with another node's, for which standbys now confirm where theirs last did.
A voter that needs its checkpoint to use its log does not wait while no epoch is open, since the opening may be waiting for it.

Checksums say nothing of such a file from an earlier release, so `inspect` loads each backup or checkpoint of formats 1 to 3.

## Test

`Damage.ScanDoesNotTakeADamagedEntryForAHoleOrForAnEmptyOne`, `Snapshot.EndsOnlyOnceItsHashHasAgreedUnlessItIsForAPeer` and `test_damaged_tables.py`. The simulator no longer gives up checkpoints of damaged tables, and flips any bit of an entry, a slot or the hasher.
`SnapshotFile.InspectRefusesWhatCannotBeLoaded` is for the files of 0.5.1, and failed before `inspect` loaded them.

## Cost

A checkpoint or a backup ends up to a heartbeat later, and a confirmation is 8 bytes longer. Inspecting an earlier release's file takes as much memory as restoring it.

## Tries and wrong guesses

Loading every file was considered. A survivor is inspected beside its kept table, and a backup often on a small machine, so files that their writers have proven are spared that.
