# K926: `recover --compare` took a damaged archive for a short one

Status: fixed.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

The archive's newest segment was damaged or gone. `recover` went on in silence, without its write.

## Cause

The fix of [K846](K846-runbook-ignores-epochs.md) used the end that could be read.

## Fix

An archive with a damaged end fails the comparison. One that ends at a gap still passes, since the gap's backup is compared.

## Test

`test_recover_refuses_an_archive_that_held_more`.

## Cost

None.

## Tries and wrong guesses

None.
