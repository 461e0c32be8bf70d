# K137: The wait for a grant counted as the client's silence

Status: fixed.

## Found by

The outside check of the fixes to the client port.

## How it showed

Beside 3,000 frozen clients, 20 honest ones that sent each command of a `MULTI` 15 ms after the last reply were all closed. The fix of [K32](K32-client-memory-deadlocks.md) brought this.

## Cause

After an eviction, a holder of a grant may be silent for 40 ms. That was counted from its last bytes, which it had sent before the node made it wait.

## Fix

Silence counts from when the node began to wait for the client. The same check also read that an `EXEC` that could not start its thread left its transaction open. Any error of `EXEC` now ends it.

## Test

`SmallBudget.AClientIsNotSilentWhileItWaitsForItsGrant`, and `RudeClients.ABackgroundCommandThatGetsNoThreadIsRefused` for the `EXEC`.

## Cost

None.

## Tries and wrong guesses

None.
