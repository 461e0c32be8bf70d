# K202: a node warned that it heard only its own cluster

Status: fixed.

## Found by

The outside check of 0.6.0, on the core.

## How it showed

A replica that started while there was no primary logged, eight times, that it was bound to a cluster and heard only that same cluster.

## Cause

A node that is bound to a cluster becomes a member only when it hears a primary, and listed its own voters as strangers until then. Each voter that it heard repeated the warning.

## Fix

Its own cluster is left out, and a warning that still stands is not logged again.

## Test

`Advice.OfANodeThatWaitsForItsClustersPrimaryIsNone` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
