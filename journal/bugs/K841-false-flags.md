# K841: `--force=false` and the like acted as true

Status: fixed.

## Found by

A model that tested the data tools of 0.7.0.

## How it showed

`--restart=false` put an exposure back to 0, and `--force=false` replaced a backup.

## Cause

The parser accepts a value for a flag, and the commands only counted how often it was given.

## Fix

`run_command` forbids a value for every flag of every command. It also refuses `--name=` with nothing after it, as an unset variable leaves it. The parser took that for a set flag, and gave an option the next word.

## Test

`test_no_flag_takes_false_or_nothing_for_true` tries each flag that any command's help lists.

## Cost

The few flags that did read `=false` rightly, such as `changes --json`, now refuse it too.

## Tries and wrong guesses

None.
