# K484: two interrupted retirements can shut out three folders

Status: fixed.

## Found by

The outside check of [retiring a voter](../retiring-a-voter.md), by reading, and then in the simulator.

## How it showed

Three voters were told to retire voters 3 and 4. Their primary was cut off just as its epoch opened. Voters 3 and 4 came back, and the four were told to retire that primary. Their own primary was cut off at the same point.
The first primary was reconnected, and then the second. Three voters then said that they were retired, and the other two cannot elect. Neither order had been reported as done, and no folder lost a write.

## Cause

A primary adopts a vacancy's tenure when its epoch opens, one frame before its standbys do. Tenures only rise, and spread with every beacon, so the two retirements add up.

## Fix

A **pardon**. The second winner's log holds the first vacancies. A folder that its opening seats, beside another vacancy, takes the tenure of its own seat's earlier vacancy, and syncs that before it confirms the opening. The first primary's news then retires nobody.
If that news comes before the pardon, the second epoch never opens, and only the first two are out. A later order takes a tenure above every vacancy in the log, so that it also shuts out a pardoned folder.

## Test

`UntoldRetirement.AndASecondOneShutOutNoThirdFolder` and `AFolderThatWasPardonedCanBeRetiredAgain`. `testing/model/tenures.pml` finds the bug without the pardon, and none with it.

## Cost

One more sync in such an election. An order whose election fails may use up one of a seat's 4,293 retirements.

## Tries and wrong guesses

One idea was not built. Every standby has synced the vacancy before the epoch opens, so it could refuse to learn tenures from a folder whose seat is vacant in its log. On paper, that misses a standby which hears the first primary between its vote and the opening record.
