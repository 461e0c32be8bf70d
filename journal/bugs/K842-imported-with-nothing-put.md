# K842: an import printed `Imported`, and had put nothing

Status: fixed.

## Found by

A model that tested the data tools of 0.7.0.

## How it showed

The voters stopped between an import's report and the release of its name. A limit was later raised, and the same file was imported to set it back. That run printed `Imported 1 rows`, and left the limit.

## Cause

A run that still held its name counted as stopped, so the next one resumed it, with no row left.

## Fix

A run that cannot release its name now fails, and says to run it again. So the exit status and the cluster agree on which runs have stopped. A run that resumes with no row left says that it put none, and does not print `Imported`.

## Test

`test_a_run_that_cannot_finish_fails_and_the_next_says_that_it_put_nothing`.

## Cost

An outage of 30 s just after the report fails a run whose rows are all loaded.

## Tries and wrong guesses

Releasing the name before the report was dropped on paper. A kill between the two would bring [K65](K65-import-rerun-undoes-writes.md) back.
