# K2440: an import that had resumed another, and stopped, was forgotten

Status: fixed.

## Found by

A model that tested the fix of K2382. 0.9.0 repeats those rows too.

## How it showed

One file stopped part of the way. A corrected one resumed it and stopped too, and a third replaced that. The corrected file's command was then run again, exited with 0, and set a limit of 0 to 1,000,000 again.

## Cause

The marker kept the input that had begun the import, and listed it apart only when another had finished it.

## Fix

A run that resumes finds out at its start whether it has the same input. If not, the earlier one goes to the list at once, and the marker names the new one.

## Test

`test_an_input_that_resumed_another_and_stopped_is_remembered_too`, with a file and with a pipe. The tester's script failed in both forms before the fix, and passes.

## Cost

A pipe that resumes a file with as many rows is first copied to a temporary file. Once another input has resumed an import, the first can no longer resume it.
