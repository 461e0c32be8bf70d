# K173: a call to take over that was in flight as the primary gave up deposed it

Status: fixed.

## Found by

The work on [K156](K156-abandoned-handover-deposes-primary.md).

## How it showed

In the simulator, frames to the successor were late by a little over one timeout. Writes resumed, and stopped again when it stood without a pre-vote.

## Cause

A call had no age. K156's rule caught only those that had waited out a stall of the successor.

## Fix

A call carries the stamp at which it expires, an eighth of a timeout before writes resume. The successor obeys only if its bound on the primary's clock proves that this time has not come. Without a bound, K156's rule applies.
The calls of a primary that gives way do not expire, since it wants to be deposed.

A successor that obeys in time, and whose vote requests are then held up, still causes an election, as any delayed candidate does. The primary cannot tell that from a lost call, and it has promised to resume writes.

## Test

`Directed.ACallThatArrivesAfterItsHandoverWasGivenUpDeposesNobody` fails without the fix.

## Cost

Eight more bytes in the call, in version 4. A handover has seven eighths of the time that it had.

## Tries and wrong guesses

None.
