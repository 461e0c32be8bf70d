# K985: a split client network made a usable primary give way

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K890](K890-unusable-primary-stays.md).

## How it showed

The client network split the voters three to two, with the primary and the clients beside the two. The primary gave way to the three, and a handover back was refused.

## Cause

A voter had a handicap unless two others reached it, which took the larger side for the clients' side.

## Fix

One other voter is enough, so such a split moves nothing, and an operator can move the role either way. A voter that no other reaches still gives way, even if the clients are on its side.

## Test

`Handicaps.NeitherSideOfASplitClientNetworkIsTakenForTheBetter`.

## Cost

A primary that is cut off together with another voter needs `tidecast handover`.

## Tries and wrong guesses

None.
