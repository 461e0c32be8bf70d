# K264: one voter without room for a checkpoint holds up a start of all five

Status: open.

## Found by

The outside check of the fix of [K238](K238-passing-file-beside-a-lasting-one.md).

## How it showed

Another file left one standby 25 MiB, with a table of 31 MiB. The other four took 20 MB of writes. After a stop of all five nothing was served until that file was removed. No data was lost.

## Cause

An election by all five needs each to sync the opening, as [K26](K26-three-stopped-need-all-five.md) explains. That voter's backlog comes before the opening, and its log takes none of the room that its next checkpoint needs.

## Fix

The operator can stop that voter and [retire](../retiring-a-voter.md) it. Nothing passes over it automatically, for K26's reason. The voter's log names the cause, `status` names the voter, and the cluster serves as soon as there is room.

A running voter now [holds that room](../held-room.md), so no other file takes it, which ends the finder's case. It stays open if the table grows after the disk has filled, or if the disk fills while the voter is down and behind.

## Test

`test_a_start_goes_on_after_a_voter_had_no_room_for_a_checkpoint` tries both remedies, and reads the last acknowledged write. A third case, in which the cluster must start with no operator, is expected to fail.

That test now grows the table on the full disk. `test_no_other_file_takes_the_room_that_a_start_needs` has the finder's case.

## Cost

A voter takes the room of its second checkpoint all the time.

## Tries and wrong guesses

Two builds let the log take that room: all of it, and then half of what others had taken. Only a checkpoint gives it back, so both turned a passing shortage into a stop for good
([K221](K221-passing-file-stops-the-cluster.md) and K238). Taking it only for an opening would do the same whenever a start meets a passing file.

[K1182's patch](K1182-a-busy-writer-takes-the-held-room.md#fix) holds the room in a named file. In one run with a disk that filled while its voter was down, the cluster started with the patch, and not without it.
That part is worth building alone. It needs care, since a start on a full disk now finds the held room free for its small files, which reserve nothing. It does not help a table that grows on a full disk.
