# K2124: an import ran again once its name was forgotten

Status: fixed.

## Found by

[K1483](K1483-a-forgotten-name-vouched-for-an-import.md) left it as a cost. A model that tested 0.9.0 staged it.

## How it showed

An import was killed while it waited to print its report, and a clean-up sent `FORGET` for its name. The same command then put every row again, over a limit that had been set to 0.

## Cause

The absence of the run's name was the proof of its report, though others can forget a name too.

## Fix

The name proves nothing now. A run notes its report in the marker after it has printed, and without `--restart` [no finished import is repeated](K2123-import-with-lost-report-runs-again.md).

## Test

`test_a_run_whose_report_was_lost_is_not_repeated` forgets the name, with and without `--restart`, and fails without the fix.

## Cost

A rerun of an import that was killed after its last write exits with 3, where it could exit with 0 before.

## Tries and wrong guesses

None.
