# K79: the guide's setting for node-redis did not hold inside MULTI

Status: fixed.

## Found by

The outside check of 0.5.1, on leads in the clients, commands and tools.

## How it showed

250 was read as 12435439.

## Cause

node-redis drops a single command's `typeMapping` inside `MULTI`.

## Fix

The guide gives `withTypeMapping`, which holds there too, and the setting for Valkey GLIDE.

## Test

`careful.js` reads each number inside `MULTI` as well.

## Cost

None.

## Tries and wrong guesses

None.
