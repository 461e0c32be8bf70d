# K41: The fault tests left some promises and rules unchecked

Status: fixed.

## Found by

A reading of the tests against the promises.

## How it showed

CI's torture allowed 60 s to recover where the promise says 30, and never damaged a table. No fault test filled a table, or compared a backup with the replay. No test held that all five sync an all-five opening, or that a crowd's pace follows the frame's size.

## Cause

They had not been written.

## Fix

The torture allows 30 s, and the rest have tests. None found a fault.

## Test

`test_no_promise_breaks_when_tables_are_damaged`, `test_full_table.py`, `test_backup_faults.py` and `testing/sim/rules_test.cpp`. Each of the last two rules was taken out, and its test failed.

## Cost

About 30 s of CI.

## Tries and wrong guesses

None.
