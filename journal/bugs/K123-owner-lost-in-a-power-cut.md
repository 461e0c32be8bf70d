# K123: a power cut gave a new folder back to root

Status: fixed.

## Found by

The second outside check of 0.5.1, on the operator's tools.

## How it showed

After `init` as root and a power cut, the unit's user could not open the folder.

## Cause

The files were given away after the last sync.

## Fix

Each is given away as it is created, and that is synced.

## Test

`test_a_folder_that_root_made_keeps_its_owner`.

## Cost

One more sync for each file that root makes for another user.

## Tries and wrong guesses

None.
