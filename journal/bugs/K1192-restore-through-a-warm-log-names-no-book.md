# K1192: a restore through a warm voter's log called kept writes discarded

Status: fixed.

## Found by

A model that tested the operator's tools on real nodes.

## How it showed

After `restore SEED --log WARM_FOLDER` of an unpaired copy, `READAFTER book:n` said `DISCARDED` for a write that was kept.

## Cause

A seed's site is only in its checkpoint, so the rolled point had none. The fix of K1091 then took the warm cluster's own id for the book.

## Fix

`book_at` takes the book from the site at the end of that log.

## Test

`test_a_restore_through_a_warm_log_keeps_the_numbers`.

## Cost

Such a restore reads the voter's log once more.

## Tries and wrong guesses

One function answered both for the cluster and for the book. They differ at a second site, so there are now two.
