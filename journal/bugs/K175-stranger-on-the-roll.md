# K175: a replica that never joined stayed on the roll

## Found by

An earlier outside check, as a lead.

## How it showed

In the simulator, an empty replica ran while the cluster had no primary, and never joined it, as one that is meant for another cluster does. Every voter then saved it as one of the cluster's, so a rise of the capacity would wait for it.

## Cause

Without a primary, a voter lists the reports of empty nodes for `status`. The next primary put all that it had listed on the roll.

## Fix

Only a replica that has reported as a member of this cluster goes on the roll.

## Test

`Directed.AReplicaThatNeverJoinedIsNotOnTheRoll` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
