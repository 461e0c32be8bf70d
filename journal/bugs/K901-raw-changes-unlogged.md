# K901: the raw log could be copied with no audit line

Status: fixed.

## Found by

A model that tested the client port of 0.7.0.

## How it showed

`CHANGES NOW`, and then `CHANGES NEXT RAW`, gave raw records and logged nothing.

## Cause

`NEXT` was never logged, though a plain request or another user may have set its place.

## Fix

A raw request is logged unless it goes on from a raw request of the same user.

## Test

`test_each_user_s_first_raw_changes_are_logged_wherever_they_start`.

## Cost

None.

## Tries and wrong guesses

None.
