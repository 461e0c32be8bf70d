# K2181: an import that stopped at a pending layout could not be run again

Status: fixed.

## Found by

A model that reviewed 0.9.0.

## How it showed

An import and the primary died while an export's layout was pending. Every later run of the same command failed, and said to finish that layout by hand.

## Cause

The tools judged a declaration by rules of their own, which took a pending layout for one that was declared.

## Fix

The tools now call the node's `judge_declaration`, so an import sends a pending layout again, which finishes it.

## Test

`test_an_import_that_stopped_at_a_pending_layout_finishes_it` fails without the fix.

## Cost

None.

## Tries and wrong guesses

Killing only the import did not stage it, since the primary goes on with a declaration whose client has gone.
