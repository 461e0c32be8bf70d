# K835: a mirror's listing missed keys after a new snapshot

Status: fixed.

## Found by

A model that tested 0.7.0's feeds and mirrors, by reading the code and staging the case.

## How it showed

A program was paused half way through `keys()` for longer than the log lasted. Of 20,000 unchanged keys, about 5,000 were missing and as many came twice.

## Cause

The cursor was a hash, and each snapshot is loaded under a new seed.

## Fix

The cursor's last 28 bits, which were always zero, name the snapshot. They start at random, and rise by one with each. Any other cursor is refused as `bad_cursor`.

## Test

`FeedsTest.AListingDoesNotGoOnInAnotherSnapshotOrMirror`.

## Cost

Such a listing must start again.

## Tries and wrong guesses

One seed for the mirror's life would let most of them go on. It would still need this check, for a snapshot that follows discarded writes.
