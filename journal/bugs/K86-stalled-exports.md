# K86: a reader's stalled exports kept a voter out, or filled its disk

Status: fixed.

## Found by

The outside checks of 0.5.1, on bad input, on commands and access, and on the leads about storage.

## How it showed

With eight stalled exports, a paused log never resumed. Their spools also took the room of the log and the next checkpoint, and the voter exited.

## Cause

The place kept for a checkpoint went to any snapshot that omits records, and the one that ends a pause carries them. A spool left only `memory` free, and kept its file
for as long as its client stayed.

## Fix

Clients, catch-up and the checkpoint each have places of their own. A spool leaves what the folder may yet grow by, looks again while it waits, and frees its file as soon as it fails.

## Test

`PauseTest.ItResumesThoughClientsHoldEverySnapshotThatTheyMay`, `Spool.GivesItsRoomBackAsSoonAsItFails` and `test_stalled_backups_leave_a_voter_the_room_that_it_may_need`.

## Cost

A slow backup from a voter fails sooner where `$TMPDIR` shares its disk. Eight stalled clients still keep other clients from taking a backup on that node.

## Tries and wrong guesses

None.
