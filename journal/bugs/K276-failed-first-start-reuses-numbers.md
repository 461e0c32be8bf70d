# K276: a restore whose first start failed could reuse a later restore's numbers

Status: fixed.

## Found by

The outside stress test of 0.6.0.

## How it showed

Restore A was started, elected a primary, and was killed before its epoch opened. Restore B was made, used and given up. A was then started again, and numbered its writes below B's. After some millions of writes it acknowledged one under a number of B's. All clocks were right.

## Cause

The fix of [K228](K228-restore-started-late-reuses-numbers.md) skipped to the date only if the restore was the log's last record. One opening that never opened ended that.

## Fix

Every election skips to the voters' date, until the log shows that an epoch has opened. It also discards the failed opening's own number, which the other cluster may have reached. [Numbers after a restore](../numbers-after-a-restore.md) has the design.

## Test

`Founding.AfterAFailedStartDiscardsEveryNumberThatAnotherClusterCanHaveUsed` was seen to fail with the old condition, and `Table.FailedFoundingsShareTheSpanOfTheirRestore` without the shared span.
The model breaks `restore_shares_no_number` without its rule `every_founding_skips_from_clock`.

## Cost

Such an opening is 8 bytes longer, in version 5.

## Tries and wrong guesses

See the design's entry.
