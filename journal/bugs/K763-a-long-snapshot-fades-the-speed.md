# K763: a long snapshot made a replica report a speed of one byte a second

Status: fixed.

## Found by

A second reading of the fix of [K751](K751-a-crowd-without-tables-is-overrun.md), which brought it in. No release had it.

## How it showed

In a test of the monitor alone, a replica that had applied 100 MB/s loaded a snapshot for 10 s. It then reported a capacity and a speed of 1 byte a second. A crowd of those would set the pace to its floor.

## Cause

The measure of a table's speed fades with the time spent working. Loading counted as work, but added nothing to the measure. After about 3,000 rounds of work, its bytes and its seconds had both sunk to the same tiny number.

## Fix

The measure does not fade while the replica loads.

## Test

`Monitor.ALongSnapshotDoesNotLowerTheSpeedThatItReports` fails without the fix.

## Cost

None.

## Tries and wrong guesses

The reading first suspected the case in which the speed is unknown. That one is sound, since such a report is sent only with a link's capacity, which is the lower figure.
