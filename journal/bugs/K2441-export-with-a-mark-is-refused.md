# K2441: after a drop, an export by 0.9.0's command could not be imported

Status: fixed.

## Found by

A model that tested the fix of K2402. No release has it.

## How it showed

0.9.0's `export` gave the key that a drop leaves as a row. The import refused the whole file for that row.

## Cause

That release does not know the mark, and since K2402 no write may change one.

## Fix

An import counts such a row, and does not put it. 0.9.0's own import still fails at that row.

## Test

`test_only_a_drop_changes_its_mark` now imports a file with a mark, and requires that the mark is unchanged. It used to require the refusal. The tester's script failed before the fix, and passes.

## Cost

One comparison for each row.
