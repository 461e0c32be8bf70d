# K2383: a finished import that was run again passed for the resumption of another

Status: fixed.

## Found by

A tester of the operator's tools, which was a model.

## How it showed

Today's file stopped among the first rows, which it shared with yesterday's. Yesterday's command was run again. It put its other rows over later writes and ended the import, so today's unloaded keys read as absent.

## Cause

A run that resumed was not compared with the earlier inputs.

## Fix

It is now, by the rule of [K2382](K2382-restart-import-runs-again-after-another.md). A run that repeats an input on request takes it out of the list, so the list holds only other inputs than the unfinished one, and none of them may resume it.

## Test

`test_a_finished_import_does_not_resume_another_that_starts_alike` fails without the fix. `test_a_repeated_import_that_stopped_is_resumed` shows that the right input still resumes.

## Cost

A pipe that resumes is held back if it may be one of the earlier inputs.

## Tries and wrong guesses

Comparing `expected` would miss two files with the same number of rows, and comparing whole digests would miss a pipe. Neither was built.
