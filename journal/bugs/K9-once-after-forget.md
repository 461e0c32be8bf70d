# K9: a late bare ONCE is applied again after its name is forgotten

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

Request 1 of a name was applied, the name was forgotten, and a late copy of the request was applied again.

## Cause

A forgotten name starts again at 1.

## Fix

None is possible while `FORGET` keeps its promise that a name's numbers start again at 1. Take two runs, in each of which connection A is open and idle while connection B sends `WRITE ONCE n 1 PUT k v` and then `WRITE FORGET n`. After that, the same write arrives on A.

1. In the first run it is a late copy, which the client sent on A before it gave up on that connection. It must not be applied.
2. In the second it is the first write of a new client that takes the name, through a pool that holds A. It must be applied.

The server gets the same bytes on the same connections at the same times in both, so it does the same in both, and is wrong in one. No memory of forgotten names changes that.
Only the request can tell them apart, and a claim does, since its number is never used again. The libraries always claim, and since [K150](K150-late-claim-undoes-forget.md) a late copy of the claim is refused too.

## Test

`Once.ALateCopyIsNotAppliedAgainAfterItsNameIsForgotten`, which is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
