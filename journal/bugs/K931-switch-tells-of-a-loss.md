# K931: after a switch, a replaced client was told that a write was lost

Status: fixed.

## Found by

A model that tested the libraries.

## How it showed

A replacement took a client's name, and later forgot it. After `site switch`, the first client got `Discarded` in place of `fenced`, with the advice to start again.

## Cause

A count of requests below the client's own was taken for a lost failed guard, but a forget lowers that count too. C++ also forgot its own count after a refused write, and then missed such a loss.

## Fix

The client keeps the request and the [number](K930-read-older-than-a-failed-guard.md) of its last failed guard. That guard is lost only if the count is lower and the number is discarded.

## Test

`Sites.AForgottenNameIsNoLostWrite`, `Sites.AClientStopsIfAPromotionLostItsFailedGuard` and `test_a_replaced_client_is_fenced_after_a_switch`.

## Cost

None.

## Tries and wrong guesses

None.
