# K2180: A resent drop left its layout pending for good

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

A key was created during a drop's first scan, and the primary was killed during the second. Each resent drop was rightly refused, but left the layout pending, so its keys could be neither written nor read by name.

## Cause

Only the command that had made the layout pending remembered what to put back.

## Fix

A drop's pending `since` now holds the layout's own, so any command can put it back from the entry alone. A declaration that does so keeps the names of the layout's earlier writes too. One that 0.9.0 left pending is put back as of the present number.

## Test

`Declaration.ADropThatMeetsALateKeyPutsTheLayoutBack`, `ADropThatAnEarlierReleaseLeftPendingIsPutBack` and `AScanOfOneDropDoesNotFinishTheNext`.

## Cost

Each time that a layout is put back, its `since` rises by one. From the second time on, a feed that starts before the layout may get its very first writes without names.

## Tries and wrong guesses

Putting back the same `since` would give the next drop the same pending state, so a slow scan of the first could finish the second and miss a key. There are only 10 spare bits for a random number beside it.
