# K966: a copy confirmed writes by an earlier pairing

Status: fixed.

## Found by

A tester, which was a model, by reading. It was not staged on real nodes.

## How it showed

After `site alone` and a new pairing with the same copy, `WAITREMOTE` could succeed for an earlier write while the copy had yet to reach the new pairing. If the live site was lost just after the copy got its drop, the promotion was refused.

## Cause

An answer said only that the copy's log named it as the partner, and not in which pairing.

## Fix

An answer also has the count of drops, and confirms only if that is the live site's.

## Test

`Liaison.ACopyThatHasOnlyAnEarlierPairingConfirmsNothing`.

## Cost

None.

## Tries and wrong guesses

None.
