# K903: a limited user's bad row left every missing key refused

Status: fixed.

## Found by

A model that tried the leads of 0.7.0's testers.

## How it showed

Row 1,001 had a key outside the user's prefixes. The rows before it were loaded, and the import stayed unfinished, so the cluster refused every user's missing keys.

## Cause

Only the primary knew the user's prefixes, so the check of the whole file could not find that row.

## Fix

`import` asks the primary for them with `CLIENT WRITABLE`, and any other key makes a bad row.

## Test

`test_a_file_with_a_key_that_its_user_may_not_change_stores_nothing`.

## Cost

One more request at the start.

## Tries and wrong guesses

None.
