# K187: a deaf primary that kept stalling never stepped down

Status: fixed.

## Found by

The outside check of 0.6.0, on the core.

## How it showed

A primary received nothing, and was held for just over half a timeout once in every three. Its heartbeats kept the standbys from standing, and no write was taken for as long as that lasted.

## Cause

Each stall excused all of the standbys' silence, and not only the part that fell into it.

## Fix

A stall excuses its own length.

## Test

`Directed.ADeafPrimaryStepsDownThoughItKeepsStalling` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
