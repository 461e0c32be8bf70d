# K2119: Counting clauses as the manual said made `IF` skip a change that should stand

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

The manual said that each run of adjacent fields in a `PATCHFIELDS` counts as a clause. An `IF 2` that was meant for one such clause also skipped the `ADD` after it.

## Cause

The runs count only towards the limit of 1,024 clauses. `IF` and the index in `GUARD` count the clause as one.

## Fix

The manual is corrected, since the code's rule is the safe one: what an `IF` skips must not depend on where fields lie in a record.

## Test

`test_every_clause_takes_names` in `test_layouts.py` already held the index to that rule, and `test_if_counts_a_patch_of_scattered_fields_as_one` now holds `IF` to it.

## Cost

None.
