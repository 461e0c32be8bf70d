# K142: `changes --backup` passed an `--until-time` before the backup

Status: fixed.

## Found by

The outside check of the fixes to the tools.

## How it showed

It printed nothing and exited with 0, though 20 trades lay in the range. The same end as a number was refused.

## Cause

The first record past that time ended the output, even if the backup already held it.

## Fix

A time is refused if a record within the backup passes it, or if no record shows that the backup ends before it. That holds for `--from-time` too.

## Test

`test_changes_shows_whole_values_of_one_prefix_from_any_source`.

## Cost

None.

## Tries and wrong guesses

None.
