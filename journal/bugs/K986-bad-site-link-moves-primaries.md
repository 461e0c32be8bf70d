# K986: a flapping or lossy link between the sites moved healthy primaries

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K890](K890-unusable-primary-stays.md).

## How it showed

With a flapping link, or 30 to 40% loss, the two sites' primaries gave way one to three times in 75 s. No release had this bug.

## Cause

Each voter judges the link by its own connections. One of four standbys often kept its own for the 3 s in which the primary had none.

## Fix

For this part of a handicap, the primary must have lacked the other site for 9 s, and the standby must have had it for 15 s without a break.

## Test

`Handicaps.LuckOnABadLinkBetweenTheSitesIsNoEdge`.

## Cost

A primary that alone loses its route to the other site gives way 6 s later, or up to 12 s later just after a break that all shared. A long enough run of luck can still cause a handover.

## Tries and wrong guesses

None.
