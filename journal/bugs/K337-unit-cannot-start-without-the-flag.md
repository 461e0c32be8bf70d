# K337: the packaged unit could not start where no file can be made immutable

Status: fixed.

## Found by

A review of the [immutable table](K204-entry-outside-the-hash.md#the-immutable-flag), before any release had it.

## How it showed

Without `CAP_LINUX_IMMUTABLE`, the unit's `ExecStartPost` exited with 1. systemd takes that for a failed start, so it would stop the node and try again for ever. The unit of 0.6.0 ran in such containers, and on Linux 5.14.

## Cause

The flag is only a further guard, but the unit required it.

## Fix

That command is marked with `-`, so its complaint goes to the journal and the node runs. K204 and K25 remain on such hosts. The commands that clear the flag run only if it is set, and may still not fail.

The flag, and the test below, went once the table was [sealed](K204-entry-outside-the-hash.md).

## Test

`test_the_unit_starts_and_stops_where_no_file_can_be_made_immutable` runs the unit's commands without that capability, though not under systemd. It fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
