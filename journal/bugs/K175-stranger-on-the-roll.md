# K175: a replica that never joined stayed on the roll

## Found by

An earlier outside check, as a lead.

## How it showed

In the simulator, an empty replica ran while the cluster had no primary, and never joined it, as one that is meant for another cluster does. Every voter then saved it as one of the cluster's, so a rise of the capacity would wait for it.

## Cause

Without a primary, a voter lists the reports of empty nodes for `status`. The next primary put all that it had listed on the roll.

## Fix

Only a replica that has reported as a member of this cluster goes on the roll. A primary brings the roll up to date with each beacon, and as its reign ends.

## Test

`Directed.AReplicaThatNeverJoinedIsNotOnTheRoll` fails without the fix, and `NewReplica.IsSavedByAPrimaryThatStops` without its second half. `NewReplica.IsSavedByAPrimaryThatIsKilled` is expected to fail.

## Cost

None.

## Tries and wrong guesses

At first a member reached the roll only with the primary's next beacon, so one could serve and be forgotten by a primary that stopped just then. `test_replicas_that_are_cut_off_while_the_voters_grow_carry_on` found that. The replicas' earlier reports as empty nodes had hidden the gap.

Saving the roll at a member's first report would also narrow the gap for a primary that is killed, which is one beacon, or 10 ms, and lasts until that replica reports to the next. That was built. The earlier sync moved `AllServeAgainAfterTheSwitchHeld…` onto one of
[K39](K39-scenarios-fail-on-other-seeds.md)'s misses, with 2.14% of reads refused for 2%, so it waits for that bug's fix.
