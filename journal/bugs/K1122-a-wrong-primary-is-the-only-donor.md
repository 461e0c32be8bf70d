# K1122: a primary with a wrong table could hold up a cluster for ever

Status: fixed.

## Found by

A model that was fixing other bugs, when a test in `test_feed.py` timed out once under load.

## How it showed

A primary whose table was forged to pass its checks logged a misfit, and stepped down. The next epoch committed that write, so three voters gave up their tables, while the fifth was cut off.
The old primary then had the only table, and was elected. Its epoch never opened, nobody served, and the three fetched and refused its snapshot again and again.

## Cause

No snapshot of that table has the right hash. Standbys can depose such a primary only in an open epoch, and these confirmed nothing until they had tables. They did not load those from their own disks, since they heard a primary.

## Fix

Once a voter has refused a snapshot, a primary whose epoch is not open no longer puts off its rescue. It loads its own disk after the usual 40 election timeouts. The epoch then opens, and the hashes depose that primary.

## Test

`test_a_voter_that_took_a_snapshot_in_place_of_a_misfit_leaves_it_out_too[True]` waits for the step-down. It failed 4 runs of 4 without the fix. `RescueTest.ItReloadsIfItsSnapshotsAreBadAndTheEpochDoesNotOpen` has the rule.
`SecondTable.VotersLoadTheirOwnDisksUnderAPrimaryWhoseSnapshotsAreBad` is the simulator's. The model is unchanged, since it has no damaged tables and no timers, and only the time of a reload is new.

## Cost

A voter that refuses a snapshot for another reason, and still has none 40 election timeouts later in an epoch that it does not see open, may reload its disk in vain.

## Tries and wrong guesses

Reloading under any primary whose epoch is slow to open was weighed, and not built. It would also interrupt voters whose sound snapshot merely had to start again.
