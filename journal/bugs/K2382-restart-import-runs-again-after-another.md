# K2382: an import with `--restart` that had not reported ran again once another had run

Status: fixed.

## Found by

A tester of the operator's tools, which was a model.

## How it showed

A run with `--restart` loaded every row and could not print its report. A limit was set to 0, another import ran, and the first command was run again. The limit was 1,000,000 again.

## Cause

The fix of [K2123](K2123-import-with-lost-report-runs-again.md) knew only of the last run whether it had reported. It also remembered only finished imports, so a stopped one that another had replaced or resumed ran again from its first row.

## Fix

One rule, in `require_leave_to_repeat`: no run puts a row that an earlier run of the same input has put, unless the operator said so for that very run. The marker remembers each input, finished or not, and whether its `--restart` is used up. Every run is looked up in that list. A match needs `--restart`, or `--replace` with the last run's id if `--restart` is used up.
A file is known by all its rows, which the marker holds from the start. A pipe that stopped is known by the rows that it loaded.

## Test

`test_a_restart_that_has_not_reported_is_remembered_past_other_imports`, `test_a_stopped_file_is_not_put_again_once_another_has_taken_its_place` and `test_a_stopped_pipe_is_not_put_again_once_another_has_taken_its_place` fail without the fix.

## Cost

A pipe that may repeat an input is now held in a temporary file with `--restart` too. While a stopped pipe is remembered, each import first reads as many rows as that one loaded. 0.9.0 refuses to resume a file that this release began.
The list has 33 inputs. A stopped pipe is not remembered once another input that starts with its rows has resumed it, or has replaced it with `--restart`, since nothing tells the two apart.

## Tries and wrong guesses

Knowing a stopped file only by its first rows would have refused each later file that starts alike. It was dropped on paper.
