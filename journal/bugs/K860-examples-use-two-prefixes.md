# K860: the two examples together approved a trade past the gross limit

Status: fixed.

## Found by

A model that tested the libraries of 0.7.0.

## How it showed

`position_keeper.py` booked 5,000, and `risk_check` approved more under a gross limit of 100.

## Cause

One wrote `position:` keys, and the other looked for `pos:`.

## Fix

Both use `position:`.

## Test

`test_a_risk_check_adds_up_the_positions_that_the_keeper_books` runs both.

## Cost

A node that serves the example needs the pattern `position:?:*`. Without it, the check blocks.

## Tries and wrong guesses

Changing the keeper was dropped on paper: one that resumed would have split each position between two keys.
