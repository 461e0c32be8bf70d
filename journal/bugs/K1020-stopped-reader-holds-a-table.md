# K1020: a stopped reader holds a dead node's table

Status: open.

## Found by

The model that fixed K204, from its design. It has not been staged.

## How it showed

It has not been seen.

## Cause

Sealed memory lasts while any process maps it. A reader lets go when its node ends, but one that is stopped cannot.

## Fix

None has been tried.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

None.
