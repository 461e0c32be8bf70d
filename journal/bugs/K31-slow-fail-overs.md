# K31: After some fail-overs, reads came back only after 0.4 s

## Found by

The project's own [journal](../cheap-elections.md).

## How it showed

On a shared host at 1.5 million writes a second, reads took up to 394 ms to return after 5 of 20 kills and one freeze, and 4 s after another freeze.

## Cause

**Not found.** In the simulator, 65 nodes at about 90% of the replicas' capacity all served within 35 ms of a kill in each of 36 seeds, with an election timeout of 25 ms. So no missed timer showed. The runs on the real host left no trace.

Two faults that could give such a tail were found apart from it: [a checkpoint that holds the log](K21-two-slow-disks-block-election.md), and [frames that shrink](K30-heavy-loss.md) when a new primary's first trials are lost.

## Fix

Those two are mended. The real runs were not repeated.

## Test

None shows the tail. `FullSize.AllServeSoonAfterThePrimaryIsKilledUnderLoadAndLoss` holds the simulated figure.

## Cost

None.

## Tries and wrong guesses

The first simulated runs kept refusing a fifth of reads after every kill. They had slowed the standbys too, so the new primary was itself too slow for the load.
