# K907: an export whose keys and values had changed places passed its digest

Status: fixed.

## Found by

A model that tested the data tools of 0.7.0.

## How it showed

The rows `open,account:7` and `blocked,account:8` were imported as done.

## Cause

A row's digest added its key's hash, with seed 0, to its value's unseeded hash. Those are one function.

## Fix

In exports of version 3, a row's digest begins with the seed 1. Exports of version 2 are checked as they were written.

The marker's digest is as it was, so that every release can resume another's import. It chains its rows, so only the first row's cells could change places unseen.

## Test

`Rows.AnExportWhoseKeysAndValuesChangedPlacesFails` and `Rows.AnExportOfEitherVersionMayBeSorted`.

## Cost

Release 0.7.0 cannot import the new exports.

## Tries and wrong guesses

A second sum, over the keys alone, would have kept version 2. It misses rows that form a cycle, which the test now has.
