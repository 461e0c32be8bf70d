# K181: On Python 3.10 a signal could cost `write_all` an outcome

Status: fixed.

## Found by

The outside check of the fixes to the clients, as a lead.

## How it showed

On Python 3.10.13, an alarm's handler raised at a random moment of `write_all`. In 191 of 3,000 tries a write was applied, not yielded and not pending. With the fix it was none of 1,500.

## Cause

Python 3.10 runs signal handlers when any call returns, and later versions only after those that leave Python code. In `yield self.next()` that is after the outcome was taken, and before it is yielded.

## Fix

The outcomes come from an iterator, through `for`, after whose step no version runs handlers.

## Test

`test_write_all_loses_no_outcome_where_python_3_10_runs_handlers`, which fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
