# K9: a late bare ONCE is applied again after its name is forgotten

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

Request 1 of a name was applied, the name was forgotten, and a late copy of the request was applied again.

## Cause

A forgotten name starts again at 1.

## Fix

None is possible. The late copy has the same bytes as the first request of a new client that takes the name, which the manual allows and which must be applied. Refusing one refuses the other, and doing so would take a record of every name for ever, which `FORGET` exists to drop.
A claim tells the two apart, since its number is never used again, and the libraries always claim.

## Test

`Once.ALateCopyIsNotAppliedAgainAfterItsNameIsForgotten`, which is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
