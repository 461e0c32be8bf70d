# K217: a table that had grown had no room beside the log

Status: fixed.

## Found by

The outside check of 0.6.0, on storage.

## How it showed

On five disks of `2S + 113 MiB`, with no fault, one or two standbys paused their logs under a load that grew the table by a quarter, and never resumed. A standby that was stopped while the table
grew could not save its snapshot either. After a stop of all five, no epoch opened, since that needs every voter. No data was lost.

## Cause

The log may take all of the disk but the room for one checkpoint of the table as it is then. The table then grew while the log stood still. Only a checkpoint frees the log, and every
checkpoint or snapshot that the voter could get was of the larger table.

## Fix

The state at the log's own end always fits. A voter whose checkpoint or snapshot has no room now loads its folder into its table and saves that as its checkpoint, which frees the log. It reads the file back
before the rename, since no peer has vouched for that table. If its ring reaches back to that state, the table comes back from there, so any number of voters can do this at once. Otherwise three
others have synced more, and it takes a snapshot. The folder holds all that it has confirmed at every moment, so the model is unchanged.

A voter gives up a whole table for this only if the room that its log left is still free, and the disk can hold both checkpoints. One whose disk another program has filled goes on serving reads.
The watchdog counts a thread that is loading from the disk as alive, for as long as it uses the CPU.

## Test

`test_a_voter_makes_room_for_the_snapshot_of_a_table_that_has_grown` and `test_a_paused_log_makes_room_for_a_table_that_has_grown`, which were both seen to fail without the fix.
In the simulator, two tests of `CrampedDisk` and some of the `full_disk` faults leave no room for a table until a fold.

## Cost

None on disks of the documented size. A voter that folds neither serves nor votes meanwhile. It could not confirm anyway.

## Tries and wrong guesses

Dropping the folder once three others have synced more is safe for acknowledged writes, and needs less room. It was not built, since no voter may give up its folder unless an operator removes it.
A second table for the fold would keep the voter serving, but may not fit in memory.
