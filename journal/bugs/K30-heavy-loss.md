# K30: Heavy loss shrank every node's frames, and a lossy node kept reloading

Status: fixed.

## Found by

The project's own [journal](../outside-check-0.5.1.md).

## How it showed

With 30% of frames lost at all 60 plain replicas, over half of all reads were refused in 13 of 36 simulated runs, and about 6% in the others. A voter that lost 89% of its frames loaded one snapshot after another in all of 60 runs.

## Cause

In the bad runs the primary had cut its frames from 9,000 bytes to 1,500. A replica named the largest trial frame that had reached it, even after one round of trials, and among 60 lossy ones some had lost the larger sizes. Six times the frames then outran the repairs for good. Every new primary starts the trials again, so a fail-over under loss did the same.

The lossy voter forgot its donor's name when a transfer failed, and the log was gone before another welcome got through.

## Fix

A node that has lately lost a beacon names no size until the primary has tried each eight times. A node that keeps losing frames tries the donors that it was named earlier, in turn.

A repair that is lost comes again only after the bound. That refused 5 to 20% of reads at 30% loss, and 67 to 91% at 50%. With [parity frames](../parity-frames.md), lasting loss of either kind refuses under 0.1%. A node with heavy loss also asks again sooner, which covers the time until parity begins.

Loss that began just as a node's first trials arrived still shrank the frames, since the node had lost no beacon yet. It did so too at a node that had just started.
Such a node now names a size only once 32 beacons in a row have followed its first trial, unless that size is at least the one that it named to the last primary. At 30% loss that happens about once in 100,000 tries.

The 16% that an overload refused on real machines was not traced, though [K39](K39-scenarios-fail-on-other-seeds.md) found one cause of refusals in an overload.

## Test

`FullSize.AllServeSoonAfterThePrimaryIsKilledUnderLoadAndLoss` and `LossyVoter.FollowsAStandbysLogAndDoesNotKeepReloading` fail without the fixes. `FullSize.HeavyLossAtEveryReplicaRefusesNextToNoRead` and `LosingHalfOfAllFramesRefusesNextToNoRead` fail without parity.
`FullSize.LossThatBeginsWithAnElectionShrinksNoFrame`, `Beacons.LossThatBeginsWithTheFirstTrialsNamesNoSmallerSize` and `NorDoesLossAtANodeThatHasJustStarted` fail without the last fix.

## Cost

On a path that is both narrow and lossy, large writes wait 0.4 s after a change of primary, as they do when a path narrows. A node that starts behind a narrow path says so about 70 ms later than it did.

## Tries and wrong guesses

The repairs in the bad runs were slivers, so they were first all broadcast, and then rounded to whole frames. Neither helped. A trace then showed that the slivers were whole frames of the smaller size. Falling back on only one earlier donor left 4 of 48 runs reloading, when both had paused their logs.

Sending each size eight times at the start of an epoch was considered. It would put 190 kB on every link just as all nodes probe, and a shallow queue would drop the large frames first.

Sending every new frame and repair three times brought 30% loss under 1% of reads, and left 50% loss at 57 to 82% in most seeds. Copies of new frames alone left 2 to 5%. All copies were undone, since they filled links: [K234](K234-shallow-queue-never-recovers.md) and [K235](K235-copies-flood-healthy-replicas.md).
