# K2184: A login that may write one key could block the kill switch

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code.

## How it showed

The login claimed 21,501 names of the form that `tidecast write` takes, which filled a table of 32 MiB. An admin's new kill switch then got `FULL`.

## Cause

An admin's values stopped where everybody's did, and names may fill the table past that point. Any writer could do the same with keys, or with the records of names that it already had, even with `keep_free`.

## Fix

The last 128 KiB of the table's margin are out of every other login's reach. Admins may together add that much to a table that is full for values, wherever others have brought it. The primary counts what they have taken, so an admin's import cannot use up the reserve for `ONCE` records.

Without a passwords file only admins write, and nothing changes. That login can still take the room of other writers' new keys, unless it has `keep_free`.

## Test

`Room.AnAdminAddsALittleHoweverFarOthersRecordsHaveGrown` and `test_no_other_login_takes_the_room_of_a_kill_switch`.

## Cost

A few instructions for each batch. Records of names have 128 KiB less room, which still holds the stated 32.

## What was not chosen

A default `keep_free` for every writer would cost all of them capacity, and records that grow would still pass it. A fixed set of tags for `tidecast write` would refuse 0.9.0's tool, and let two runs fence each other.
