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

One try had the saver wait for its reservation. It was run only together with the try for K151, and there the test never saw the disk refuse the snapshot.
