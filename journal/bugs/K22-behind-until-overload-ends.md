# K22: A paused replica refused until an overload ended

## Found by

The project's own journal.

## How it showed

Under an overload, a replica that had been paused and was no faster than the rest never gained on the log.

## Cause

The pace passed over the few that were catching up. An overload holds it at what the others can take, which leaves such a replica nothing to spare.

## Fix

Once writers have waited for the pace for 128 times `staleness` while a follower is far behind, that follower is heeded, at two thirds of its capacity. A lighter load never waits that long, so it is not slowed. An outlier is still passed over, and so is a follower that keeps losing frames, which now says so in its report.

**Where links limit the pace, the replica still stays behind.** Every replica lets its estimate of its link rise until the link is full again, so the pace keeps returning to the link's rate, and the transfer's TCP gets little. With links of 10 MB/s, a replica that was paused for 2 s fetched 0.7 MB/s, turned to a snapshot, and still refused after 20 s. Mending that needs a measure of a link that counts the transfer's bytes too.

## Test

`FullSize.APausedReplicaCatchesUpWhileAnOverloadLasts` fails without the fix. `ALossyReplicaTakesNothingFromAnOverload` holds the exception. `test_a_paused_replica_catches_up_while_writers_fill_its_link` in `test_narrow_links.py` is expected to fail.

## Cost

During an overload, writers get up to a third less for as long as a replica catches up. In the simulator they fell from 17 to 14 MB/s, and a replica as fast as the rest, paused for 300 ms, served after 1.0 s in place of 1.3.

## Tries and wrong guesses

The first test paused a replica that was as fast as the rest, and passed without the fix: the simulated pace leaves such a node about a tenth to spare. So did the second, whose pause the replica's ring covered: once its gap is filled, it is heeded like any other.
