# K152: a full disk during a snapshot counted as a lost folder

Status: fixed.

## Found by

The second outside check of the fixes to storage.

## How it showed

A standby that returned to a full disk said that its files were gone. Its stop took 33 s, and failed, though the folder was whole.

## Cause

A reservation that failed while a snapshot was saved was recorded as a failure that new files would mend.

## Fix

A checkpoint's writer reserves room before it takes any bytes, so a call that is refused can be made again. The saver of a snapshot does so until there is room or the snapshot is cancelled.

## Test

`test_a_voter_waits_for_room_for_a_snapshot`, which was seen to fail without the fix.

## Cost

Such a voter refuses reads until there is room, since its table is not whole before the snapshot is saved.

## Tries and wrong guesses

An earlier try was dropped because the test never saw the disk refuse the snapshot. That snapshot of 2 MB fitted in the room of the spares that a start removes, so it now has 10 MB.
