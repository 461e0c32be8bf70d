# K435: In a long overload of equal links, the pace leapt past them every few seconds

Status: fixed.

## Found by

Asking why [ending a record with its frame](../hops-of-a-write.md) failed `PausedBehindANarrowLink.ItCatchesUpWhileAnOverloadLasts`.

## How it showed

Three simulated replicas sat behind equal links with deep queues, and writers offered twice what those carry. In 8 of 12 seeds, the replicas refused for 0.3 to 1.1% of ten seconds.

## Cause

A link shows its capacity only while it is full, so each follower raises its figure in between. The follower with the lowest figure sets the pace, is the first to find its link full, and so stays the lowest.
The others' figures rose until they seemed to use under half of their links, and they fell silent. One reporter is among the tolerated few, so the pace then rose by a quarter in each round: 0.98, 1.22, 1.53 and 1.91 of the links' rate. The queues held more than the staleness bound before any report came back.

## Fix

The pace passes a reporting follower's capacity by 1% at first. Its lead then grows by a quarter, and 1% more, in each round, until it is twice that capacity. None of the 12 seeds refuses now.

## Test

`Flow.ThePacePassesTheLastThatReportsSlowlyAndThenLeavesItBehind` and `PausedBehindANarrowLink.WithNoPauseALongOverloadRefusesNoRead`.

## Cost

The links carried 0.3% less. After an overload, writers take about 15 rounds and not 3 to leave a truly slow replica behind. That is 7 to 11 ms with the default timers.

## Tries and wrong guesses

The patch was suspected, and then the paused replica. Neither mattered. Over 24 seeds, that test saw such refusals in two without the patch and in four with it. Any change to the frames only picked other seeds. With the fix and the patch, none of the 24 has any.

A lead that grew by an eighth did as well there, but took longer to pass a slow replica than `Flow.TheSlowestSetsThePaceOnlyWhileManyAreBusyAndUnlessItIsAnOutlier` allows.
