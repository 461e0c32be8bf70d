# K484: two interrupted retirements can shut out three folders

Status: open.

## Found by

The outside check of [retiring a voter](../retiring-a-voter.md), by reading, and then in the simulator.

## How it showed

Three voters were told to retire voters 3 and 4. Their primary was cut off just as its epoch opened. Voters 3 and 4 came back, and the four were told to retire that primary. Their own primary was cut off at the same point.
The first primary was reconnected, and then the second. Three voters then said that they were retired, and the other two cannot elect. Neither order had been reported as done, and no folder lost a write.

## Cause

A primary adopts a vacancy's tenure when its epoch opens, one frame before its standbys do. Tenures only rise, and spread with every beacon, so the two retirements add up.

## Fix

None yet.

## Test

`UntoldRetirement.AndASecondOneShutOutNoThirdFolder` is expected to fail.

## Cost

None.

## Tries and wrong guesses

One idea was not built. Every standby has synced the vacancy before the epoch opens, so it could refuse to learn tenures from a folder whose seat is vacant in its log. On paper, that misses a standby which hears the first primary between its vote and the opening record.
