# K1131: `DISCARDS` and `ONCENAMES` ignored `timers.confirm_reads`

Status: fixed.

## Found by

A model that read the code.

## How it showed

A node that refused `READ` as `unconfirmed` answered both commands. So after a held clock they could show an old table. It was staged in a unit test, and not with a held clock.

## Cause

Each command that reads the table asks for the confirmation itself, and these two did not.

## Fix

Both ask. The other commands that look at the table were checked: `WAITREMOTE` and the check of a guard's book use only facts that never change.

## Test

`ConfirmedReads.NoCommandShowsTheTableBeforeItsRoundTrip`.

## Cost

On such a node, both wait for a round trip.

## Tries and wrong guesses

None.
