# K1483: a forgotten name vouched for an import

Status: fixed.

## Found by

A model that read 0.8.0. Tests then staged the missing receipts, though not together with damaged memory.

## How it showed

After `FORGET import-RUN`, a stopped import was resumed without the check for a write that was left out ([K1160](K1160-import-passes-a-dropped-write.md)). A run that had loaded all its rows, but had not reported, passed for one that had, so the same command put every row again over later writes.

## Cause

Both checks read the name's record, and took its absence for an answer: "no write was dropped", and "the run released its name after its report".

## Fix

An unfinished import whose name has no record is not resumed, and the message says why. A marker that still names its cluster shows by itself that its run has not reported.

## Test

`test_an_import_whose_receipts_were_forgotten_is_not_resumed` and `test_a_forgotten_name_does_not_pass_for_a_report`.

## Cost

Such an import must start again from its first row. If the name is forgotten in the moment between the last write of a run and its report, the next run still counts as a new import.

## Tries and wrong guesses

Reading the loaded rows back cannot show a hole, since later writes may have changed or removed them.
