# K31: After some fail-overs, reads came back only after 0.4 s

Status: fixed.

## Found by

The project's own [journal](../cheap-elections.md).

## How it showed

On a shared host at 1.5 million writes a second, reads took up to 394 ms to return after 5 of 20 kills and one freeze, and 4 s after another freeze.

## Cause

A node needs a bound on each new primary's clock, and the bound is as loose as its probe was slow. After four slow probes the node settled for the best, and sent no other for `probe`, which is 100 ms. All four left within a few milliseconds of the election, when the primary is busiest.
If each had waited for longer than `staleness`, the node refused every read for those 100 ms, though the primary had long recovered. It could happen again with the next four.

This was found by reading and shown in the simulator. The runs on the real host left no trace, so it is not known that they had this cause. It cannot well explain the 4 s.
Two other faults that could give such a tail were [a checkpoint that holds the log](K21-two-slow-disks-block-election.md), and [frames that shrink](K30-heavy-loss.md).

There was a second cause. A new primary had no pace until replicas reported, so it took at once all the writes that waited for it. In the simulator, 60 replicas that could apply 20 MB/s were offered 50, and refused nothing.
After a kill, the new primary took 0.7 MB in its first 7 ms, and the replicas refused reads until 112 to 120 ms after the kill, where the election had ended after 25. The time grew with what the writers had in flight. It is not known that the real runs had this cause either.

## Fix

A node never settles for a bound whose round trip is over half of `staleness`. It goes on probing, at most 25 ms apart.

A primary's beacons carry its pace, and its successor starts from the last that it heard. In the same scenario, all serve 28 ms after the kill, or 3 ms after a crash. They do so too where the load is 25%, 45% or 67% of the replicas' capacity.

No cause is known to be left. But the real runs were repeated only [in part](../figures-0.6.0.md#with-the-shadow-and-the-twins), and not since the second fix, and the one refusal of 4 s was never explained.

## Test

`FullSize.AllServeSoonAfterANewPrimaryWasSlowToHearThem` fails without the fix, and `Clocks.ProbesAreWantedForAsLongAsTheBestBoundIsTooLooseToServeBy` holds the rule.
`FullSize.AllServeSoonAfterThePrimaryIsKilledInAnOverload` fails without the second fix, and `Flow.AnInheritedPaceHoldsAtOnceAndRisesIfNoFollowerNeedsIt` holds its rule.

## Cost

On a path that slow a node sends 40 probes a second, where it sent about as many in bunches.
A pace that only the old primary needed takes up to 30 rounds to rise out of the way. The beacon has 8 more bytes, which were padding.

## Tries and wrong guesses

The first simulated runs kept refusing a fifth of reads after every kill. They had slowed the standbys too, so the new primary was itself too slow for the load.

The pace could have gone into every frame of the log. That would be up to 10 ms newer, but takes room from every frame.
