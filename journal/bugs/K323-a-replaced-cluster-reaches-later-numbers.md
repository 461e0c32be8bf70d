# K323: a replaced cluster can reach the numbers of its replacement

## Found by

The design of [numbers after a restore](../numbers-after-a-restore.md).

## How it showed

Restored cluster A opens. Restore B replaces it, is used, and is given up. A is then started again from its own folders, and goes on below B's numbers.
It reaches them after 2^24 writes for each second between the two first starts, which for an hour is 11 hours of writes at 1.5 million a second. Each start of all five voters stands for 4 of those seconds.
From then on, `READAFTER` and `UNCHANGED` take B's numbers for A's. That breaks the promise that no number names two writes. A cluster that was never restored is years of writes away from them.

## Cause

Only a cluster that has never opened skips to the date.

## Fix

Open. Nothing in A's folders tells this from a long power cut. `recover` on one of them skips to the date, and the guide says to go back in that way.

## Test

`RestoreChain.AClusterThatIsStartedAgainPassesTheOneThatReplacedIt` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Skipping to the date at every start of all five voters was weighed again, on paper. Every power cut would then be open to [K12](K12-restore-reuses-numbers.md), just when dates are least reliable.
It would not help a cluster that was only cut off while B ran, either.
