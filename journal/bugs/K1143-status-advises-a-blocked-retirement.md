# K1143: `status` advised a retirement that an objection blocks

Status: fixed.

## Found by

A model that tested objections, as a lead.

## How it showed

While a node held acknowledged records that the voters lack, `status` still advised retiring the missing voters. That node would object to the election, and a missing voter may have those records.

## Cause

The advice looked only at the voters.

## Fix

It is left out while any node has that trouble. The node's own warning says what to do.

## Test

`Survey.OffersNoRetirementWhileANodeObjects`.

## Cost

None.

## Tries and wrong guesses

The command itself does not refuse, since a node keeps that trouble until it follows a primary, even if the right folder has come back.
