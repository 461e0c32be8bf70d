# K191: a patch that no table could apply stopped the cluster for good

## Found by

The outside check of 0.6.0, on the core.

## How it showed

After the flip of [K170](K170-flipped-distance-hides-a-key.md), the primary found an old copy of a removed key, and logged a patch of it. Every follower gave up its table, with "a write does not fit it".
They then all took the damaged primary's table, so the removed key came back. If the primary lost its table first, no replay got past that record, and no node ever served again.

## Cause

K170 let the primary decide the write. Beyond that, a follower blamed its own table for any patch that did not fit, and a node without a table does not count as disagreeing. And a node's own committed log was a way back only if every record fitted.

## Fix

A patch that does not fit is verified. If the key's entry or slot is damaged, the node reloads as before. Otherwise it leaves the patch out, refuses reads before it publishes the write, and logs an error that names it. All sound tables then agree with each other and differ from the primary's, so the primary steps down and reloads. A follower that is itself the odd one reloads, as for any other difference.

A start, a reload from the folder and `recover` leave the same patch out. `restore --log` and `changes --backup` still refuse it, since their log may simply not be the backup's. `--until` stops before it, and the error in the nodes' logs asks for a new backup.

## Test

`test_a_patch_of_a_key_that_only_the_primary_has_is_passed_over` puts a removed key back into the primary's table, with and without a crash of all nodes afterwards. Both cases failed before the fix. `Applier.PassesOverAPatchOfItsOwnLogOnlyIfTheTableIsNotDamaged` covers receipts and real damage. The finder's script passes since K170's fix.

## Cost

The other changes of such a write are applied, so it is applied in part. That takes a primary whose table is wrong and passes every check, which no single flip is known to cause. A start that replays the record does not log the error again.

## Tries and wrong guesses

Leaving out the whole write was considered and not built: every follower would have to look up all of a write's keys before its first change.
