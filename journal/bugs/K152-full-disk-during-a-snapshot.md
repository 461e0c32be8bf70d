# K152: a full disk during a snapshot counted as a lost folder

## Found by

The second outside check of the fixes to storage.

## How it showed

A standby that returned to a full disk said that its files were gone. Its stop took 33 s, and failed, though the folder was whole.

## Cause

A reservation that failed while a snapshot was saved was recorded as a failure that new files would mend.

## Fix

None yet.

## Test

`test_a_voter_waits_for_room_for_a_snapshot`.

## Cost

None.

## Tries and wrong guesses

None.
