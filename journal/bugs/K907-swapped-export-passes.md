# K907: an export whose keys and values had changed places passed its digest

Status: fixed.

## Found by

A model that tested the data tools of 0.7.0.

## How it showed

The rows `open,account:7` and `blocked,account:8` were imported as done.

## Cause

A row's digest added its key's hash, with seed 0, to its value's unseeded hash. Those are one function. The marker's digest had the same fault in its first row.

## Fix

Exports of version 3 and new markers begin with the seed 1. Exports of version 2 and older markers are checked as they were written.

## Test

`Rows.AnExportWhoseKeysAndValuesChangedPlacesFails` and `Rows.AnExportOfEitherVersionMayBeSorted`.

## Cost

Release 0.7.0 cannot import the new exports.

## Tries and wrong guesses

A second sum, over the keys alone, would have kept version 2. It misses rows that form a cycle, which the test now has.
