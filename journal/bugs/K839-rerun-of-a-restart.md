# K839: the advised rerun of `import --restart` undid acknowledged writes

Status: fixed.

## Found by

A model that tested the data tools of 0.7.0.

## How it showed

An import with `--restart` stopped on a full table, and advised running it again. A desk had reserved 900 of 1000 meanwhile. The same command put the exposure back to 0, and a second 900 was approved.

## Cause

`--restart` never resumed, whichever import the cluster held.

## Fix

The lowest bit of the marker's run says whether the import was begun with `--restart`, and keeps that through every resume. `--restart` replaces only an import that was begun without it, which cannot have come from the same command. `--replace RUN` replaces any import, and is spent by its own first write, since that changes the run. In a marker of an earlier release that bit is random, so such an import should be resumed without `--restart`.

## Test

`test_a_restart_that_stopped_is_resumed_by_the_same_command` and `test_a_restart_that_stopped_is_replaced_once_by_naming_it`.

## Cost

A script that always passes `--restart` is refused if its last run stopped and its file has changed since.

## Tries and wrong guesses

Two ideas were dropped on paper. Starting over by itself when the rows differ would undo writes when the same command reads a fresh export, whose order differs. Requiring the run's name every time would break each script that has `--restart`.
