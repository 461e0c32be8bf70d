# K2195: `import --check` passed an export that was then refused halfway

Status: fixed.

## Found by

A model that reviewed 0.9.0.

## How it showed

The target had one raw key under an export's second layout. The check passed, and the import failed after it had declared the first.

## Cause

Only the primary looked for such keys, and for one layout at a time.

## Fix

The check and the import both list the keys of each new layout, and see whether the user may declare it, before any is sent. A file's layouts are all declared before its first row.

## Test

`test_an_export_whose_later_layout_has_keys_fails_its_check_and_changes_nothing` fails without the fix.

## Cost

One more scan of the table for each new layout, beside the two of its declaration.
A key that is written after that listing still stops the import at its layout. So does one that an unfinished import keeps it from listing, of which the check warns, and a limited user's share of the layouts.

## Tries and wrong guesses

Dropping the earlier layouts after a refusal would not have helped the check, and could drop one that another program had come to rely on.
