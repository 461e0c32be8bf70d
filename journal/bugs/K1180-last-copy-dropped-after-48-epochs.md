# K1180: the replica with the last copy reloads its table after 48 elections

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fixes of [K990](K990-three-old-folders.md) and [K1080](K1080-last-copy-is-not-named.md).

## How it showed

Old copies of folders elected a primary while a replica was cut off. It came back, and `status` named it. After 50 handovers and a checkpoint, a restarted standby became primary. The replica loaded a snapshot, and so destroyed the last copy of two acknowledged writes. With 30 handovers it kept them.

## Cause

A restarted voter knows only its last 48 epochs. A comparison with it then gives only an upper bound of what the logs share. `Follower::match` took that bound as proof that the primary had the records.

## Fix

Once a node has found that the voters lack its acknowledged records, only an exact comparison lets it follow. The other user of the bound, `Rival`, takes it only as proof of a loss, which is sound.

A node that is away for all 48 epochs finds the loss by another rule, which K990 gives.

## Test

`test_the_last_copy_outlasts_more_elections_than_a_checkpoint_recalls`. `LastCopy.OutlastsMoreElectionsThanARestartedVoterRecalls` is the simulator's.
The model is unchanged. It has no plain replicas, and no state in which an acknowledged write has been lost, which is where this rule begins.

## Cost

If the right folders come back, and such a node then misses 48 more epochs, it may refuse reads until it is restarted without its kept table.

## Tries and wrong guesses

Never to reload after an inexact comparison would strand every replica that was merely away for long. It was not tried.
