# K31: After some fail-overs, reads came back only after 0.4 s

Status: open.

## Found by

The project's own [journal](../cheap-elections.md).

## How it showed

On a shared host at 1.5 million writes a second, reads took up to 394 ms to return after 5 of 20 kills and one freeze, and 4 s after another freeze.

## Cause

A node needs a bound on each new primary's clock, and the bound is as loose as its probe was slow. After four slow probes the node settled for the best, and sent no other for `probe`, which is 100 ms. All four left within a few milliseconds of the election, when the primary is busiest.
If each had waited for longer than `staleness`, the node refused every read for those 100 ms, though the primary had long recovered. It could happen again with the next four.

This was found by reading and shown in the simulator. The runs on the real host left no trace, so it is not known that they had this cause. It cannot well explain the 4 s.
Two other faults that could give such a tail were [a checkpoint that holds the log](K21-two-slow-disks-block-election.md), and [frames that shrink](K30-heavy-loss.md).

A second cause is open. A new primary has no pace until replicas report, so it takes at once all the writes that waited for it. In the simulator, 60 replicas that could apply 20 MB/s were offered 50, and refused nothing.
After a kill, the new primary took 0.7 MB in its first 7 ms, and the replicas refused reads until 112 to 120 ms after the kill, where the election had ended after 25. The time grows with what the writers have in flight. It is not known that the real runs had this cause either.

## Fix

A node never settles for a bound whose round trip is over half of `staleness`. It goes on probing, at most 25 ms apart. The real runs were repeated only [in part](../figures-0.6.0.md#with-the-shadow-and-the-twins), so the bug stays listed.

## Test

`FullSize.AllServeSoonAfterANewPrimaryWasSlowToHearThem` fails without the fix, and `Clocks.ProbesAreWantedForAsLongAsTheBestBoundIsTooLooseToServeBy` holds the rule.
`FullSize.AllServeSoonAfterThePrimaryIsKilledInAnOverload` stages the second cause, and is expected to fail.

## Cost

On a path that slow a node sends 40 probes a second, where it sent about as many in bunches.

## Tries and wrong guesses

The first simulated runs kept refusing a fifth of reads after every kill. They had slowed the standbys too, so the new primary was itself too slow for the load.

Starting a new primary at its predecessor's pace has not been tried.
