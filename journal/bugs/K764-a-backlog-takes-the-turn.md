# K764: in a large cluster, the primary never heard that many were far behind

Status: fixed.

## Found by

A second reading of the fix of [K751](K751-a-crowd-without-tables-is-overrun.md). The fix of [K22](K22-behind-until-overload-ends.md) brought it in, so no release had it.

## How it showed

In the simulator, the 296 plain replicas of 300 lost every frame for 7 ms at 50 MB/s. Each then started a transfer, where one broadcast should have served them all. With 150 replicas in an overload, all 146 did.

## Cause

A replica has one turn to report in a cycle. The report of its backlog could take that turn at any moment, and the full report only at the end of a round. So the first nearly always won, and it named no capacity and did not say that the replica was far behind.

## Fix

A report of the backlog also says what the last round found.

## Test

`Monitor.AReportOfItsBacklogHidesNoLoadInALargeCluster` fails without the fix. With the fix, neither simulated case starts a transfer.

## Cost

The 300 all served after 4.5 ms, and had taken 6.2 ms. In an overload they took 89 ms in place of 70 ms. Each figure is from one seed.

## Tries and wrong guesses

Letting the backlog go without a turn was rejected on paper, since a crowd would then report all at once.
