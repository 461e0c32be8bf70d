# K134: `resp_benchmark` never finished

Status: fixed.

## Found by

The comparison of 0.6.0's speed with 0.5.1's.

## How it showed

It ended with `replies are missing` before its first figure, in both releases.

## Cause

Its stand-in for the node never said that it had taken a batch, so the server stopped reading the connection after 16 KiB, as it does for a backlog.

## Fix

The stand-in reports each batch, as the node does. The product was not at fault.

## Test

The benchmark itself, which CI builds but does not run.

## Cost

None.

## Tries and wrong guesses

None.
