# K2123: an import whose report was lost ran again over later writes

Status: fixed.

## Found by

A model that staged the suspected losses of 0.9.0.

## How it showed

The reader of an import's output went away. The import finished, and ended as if it had reported. A limit was then set to 0, and the operator, who had seen no report, ran the command again. The limit was 1,000,000 again.

## Cause

The result of printing was ignored. The deeper cause was the rule of [K65](K65-import-rerun-undoes-writes.md), that a run which has printed may be repeated. Nothing shows that a report reached anyone, since it may lie in a pipe's buffer.

## Fix

The marker remembers the rows and digest of the last 33 finished imports. The same rows are put again only with `--restart`, and otherwise the command exits with 3. A pipe that may repeat one of them is held in a temporary file until its end shows whether it does.
The report now matters only to a run with `--restart`, which is not repeated by the same command until the marker says that it has reported. A report that cannot be written is an error.
A finished import is no longer resumed, and no longer keeps another file out, which removed two special cases.

## Test

`test_a_run_whose_report_was_lost_is_not_repeated` and `test_rows_that_were_imported_are_put_again_only_on_request` fail without the fix.

## Cost

A job that resets keys from an unchanged file must give `--restart`. The marker grows by about 20 bytes for each remembered import, in each write of an import. A pipe with as many rows as a remembered import, or with only `--bytes`, needs temporary room.
Removing the marker forgets the list, and so does an import by 0.9.0. That release refuses to resume an import whose marker has the list.

## Tries and wrong guesses

Only checking the printing would have left the pipe's buffer. Remembering only the last import would have left a script that loads six files and is run again. Both were dropped on paper.
So was holding every pipe back, which would need room for every input.
