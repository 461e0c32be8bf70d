# K65: running a stopped import again undid later writes

Status: fixed.

## Found by

The outside check of 0.5.1, on the data tools.

## How it showed

An import was killed while it waited for its last acknowledgement. The cluster said `done`, a desk traded, and the rerun that the guide advises put
the file's value back.

## Cause

A rerun resumed only if the marker said `loading`. It could not tell a finished run from one whose operator never saw it finish.

## Fix

A run prints its report before it releases its client name, and a failure to release it is no failure of the import. A rerun that finds `done` asks
`LASTONCE` for that name. If the name is still held, it resumes as after any stop, and with no row left it never sets the marker back to `loading`.

## Test

`test_an_import_that_was_killed_before_its_report_loads_nothing_again`.

## Cost

One more request at the start of an import.

## Tries and wrong guesses

Refusing every file with the marker's digest was considered and left. Loading one file again to reset its keys is a documented use, and a pipe cannot
be compared and then read again.
