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

## Test

`test_a_start_goes_on_after_a_voter_had_no_room_for_a_checkpoint` tries both remedies, and reads the last acknowledged write. A third case, in which the cluster must start with no operator, is expected to fail.

## Cost

None.

## Tries and wrong guesses

Two builds let the log take that room: all of it, and then half of what others had taken. Only a checkpoint gives it back, so both turned a passing shortage into a stop for good
([K221](K221-passing-file-stops-the-cluster.md) and K238). Taking it only for an opening would do the same whenever a start meets a passing file.
