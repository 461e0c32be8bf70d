# K150: a late copy of a first claim undoes forget() (open)

## Found by

The outside check of the fixes to the clients.

## How it showed

A relay held a name's first `CLAIM`, and delivered it after `RELEASE`, whose answer it lost. `forget()` raised `Fenced`, with no
other client there.

## Cause

After `RELEASE` the name has no record, so `CLAIM name 0 token` applies again. The `RELEASE` that is sent again finds another
claim.

## Fix

None yet. The client could ask with its token whether the holder is itself. Keeping the record from being made again needs a
change to the protocol.

## Test

`test_a_late_copy_of_a_claim_does_not_undo_a_forget`, which is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
