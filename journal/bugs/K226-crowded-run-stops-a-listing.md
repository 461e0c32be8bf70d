# K226: one crowded run of slots kept a listing busy for good

Status: fixed.

## Found by

The outside check of 0.6.0, on the table, as a lead.

## How it showed

With 128 keys of 1 KiB whose homes lay in one run of eight slots, every try of the next page was refused as `busy`. Only someone who knows the secret can choose such keys.

## Cause

A cursor is rounded down, so a page starts with the run in which the one before ended. That run filled the page by itself, and the cursor did not move.

## Fix

A page takes at least two runs.

## Test

`Secret.ARunThatFillsAPageDoesNotStopAListing` failed before the fix.

## Cost

None.

## Tries and wrong guesses

None.
