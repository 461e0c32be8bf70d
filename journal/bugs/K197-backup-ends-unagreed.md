# K197: between epochs, a backup could end before its hash had agreed

Status: fixed.

## Found by

An earlier outside check, as a lead.

## How it showed

By reading: on a voter whose log was paused or whose files were gone, a backup that was under way when the primary was lost ended with a hash that no other node had confirmed. One of a damaged table would then not load.

## Cause

Such a voter's checkpoint is excused, since the next opening may wait for it. `Peer::agreed` excused it by calling the whole table agreed.

## Fix

The excuse is passed apart from the position, and only a checkpoint takes it.

## Test

`Snapshot.EndsOnlyOnceItsHashHasAgreedUnlessItIsForAPeer` checks each purpose under the excuse. It was seen to fail when every purpose took the excuse, as before the fix.

## Cost

Such a backup waits for the next primary, as on any other node.

## Tries and wrong guesses

None.
