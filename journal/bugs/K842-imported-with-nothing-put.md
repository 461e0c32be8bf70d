# K842: an import printed `Imported`, and had put nothing

Status: fixed.

## Found by

A model that tested the data tools of 0.7.0.

## How it showed

The voters stopped between an import's report and the release of its name. A limit was later raised, and the same file was imported to set it back. That run printed `Imported 1 rows`, and left the limit.

## Cause

A run that still held its name counted as stopped, so the next one resumed it, with no row left.

## Fix

A run now notes in the marker that it is about to report. A run that stopped before that note cannot have reported, so the next finishes it, says that it put no row, and does not print `Imported`.
With the note and no release, it may have reported or not. The next run then puts nothing and exits with 3, as in [K838](K838-import-rerun-after-a-move.md).

## Test

`test_an_outage_at_the_report_misleads_no_later_run`.

## Cost

One more write in each import.

## Tries and wrong guesses

Releasing the name before the report was dropped on paper. A kill between the two would bring [K65](K65-import-rerun-undoes-writes.md) back.

The first fix failed a run whose release got no answer, which caused [K924](K924-rerun-after-a-late-release.md).
