# K150: a late copy of a first claim undoes forget()

Status: fixed.

## Found by

The outside check of the fixes to the clients.

## How it showed

A relay held a name's first `CLAIM`, and delivered it after `RELEASE`, whose answer it lost. `forget()` raised `Fenced`, with no
other client there.

## Cause

After `RELEASE` the name has no record, so `CLAIM name 0 token` applies again. The `RELEASE` that is sent again finds another
claim.

## Fix

A `CLAIM` may name a write at which the name was free. The primary remembers, for each of 4,096 buckets of names, the last write that forgot one, and takes the start of its own epoch for that at first. A claim from none that names an earlier write gets `OUTDATED` and the present number. A live client sends it again with that, and a late copy cannot.
Nothing is stored, since a refusal that is not needed only costs a round trip. Both libraries send the new form. An [exact record](../recent-forgets.md) has since replaced the buckets.

## Test

`test_a_late_copy_of_a_claim_does_not_undo_a_forget`, which failed before, `Claim.ALateCopyOfAFirstOneDoesNotMakeItsRecordAgain` and `Claimant.AFirstClaimNamesTheWriteAtWhichTheNameWasFree`.

## Cost

The first claim of a free name takes one more round trip.

## Tries and wrong guesses

Asking with the token whether the holder is oneself would end the false `Fenced`, but leave the record.
