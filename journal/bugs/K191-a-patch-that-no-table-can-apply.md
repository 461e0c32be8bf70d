# K191: a patch that no table could apply stopped the cluster for good

Status: fixed.

## Found by

The outside check of 0.6.0, on the core.

## How it showed

After the flip of [K170](K170-flipped-distance-hides-a-key.md), the primary found an old copy of a removed key, and logged a patch of it. Every follower gave up its table, with "a write does not fit it".
They then all took the damaged primary's table, so the removed key came back. If the primary lost its table first, no replay got past that record, and no node ever served again.

## Cause

K170 let the primary decide the write. Beyond that, a follower blamed its own table for any patch that did not fit, and a node without a table does not count as disagreeing. And a node's own committed log was a way back only if every record fitted.

## Fix

A patch that does not fit is verified. If the key's entry or slot is damaged, the node reloads as before. Otherwise the write is a misfit, and the node logs an error that names it. It still gives its table up, since that holds part of the write, but a standby counts as disagreeing and takes no snapshot for two election timeouts. So the primary steps down, and the voters turn to their own folders. A follower that is itself the odd one takes a snapshot after that wait.

A replay of a voter's own log that fails begins again, and then looks up all of a write's keys before its first change. It leaves out every change of a misfit, and of later writes that no longer fit without it. Usual applying does no more work than before, and no snapshot spans a write that is left out.

`restore --log` and `changes --backup` do the same since [K230](K230-restore-stops-at-a-misfit.md).

## Test

`test_a_write_to_bytes_that_only_the_primary_has_is_left_out_whole` puts an old value back into the primary's table, forged to pass the shadow of [K204](K204-entry-outside-the-hash.md), with and without a crash of all nodes afterwards. Before the fix, no node served again in either case. `Applier.LeavesOutAllOfAMisfitAndOfTheWritesThatRestOnIt` and `Applier.TellsAMisfitFromDamage` cover the rest. The finder's script passes since K170's fix.

## Cost

The write is lost, since no sound table can apply it. Until [K296](K296-acknowledged-misfit.md) it could have been acknowledged, and its `ONCE` receipt said that it was done. Nothing is served for forty election timeouts and a slow replay.
All this takes a primary whose table is wrong and passes every check, which no single flip is known to cause.

## Tries and wrong guesses

The first fix left out only the patch, on every node and with no reload. The cluster went on at once, but the write was applied in part, which the promises forbid.
