# K400: a new primary could set right a wrong hash that a snapshot ended on

Status: fixed.

## Found by

A review of what a put or a removal leaves unverified in a value of over 4 KiB.

## How it showed

It was staged on one table, and not seen in a cluster. A follower patched a damaged line of a large value, which left its hash wrong, and a snapshot ended on that hash. The table then ran ahead, as a primary's does, and removed the value without finding the damage.
Its hash was then right again. A standby's next agreement would have completed a backup or a checkpoint that does not load.

## Cause

The fix of [K219](K219-snapshot-ends-on-a-healed-hash.md) left out a table that runs ahead, because the primary then verified every entry whole. It now verifies only the head of a large value that it replaces.

## Fix

A primary verifies such values whole until a standby has agreed with the hash from which its table ran ahead. After that its hash cannot go wrong, since it verifies every line that it patches.

## Test

`NewPrimary.DoesNotSetRightTheWrongHashThatItHadAsAFollower` and `NewPrimary.VerifiesWhatItsFirstWriteReplacesThoughNoSnapshotHasEnded` failed before the fix.

`DamagedLargeValue` shows that the other cases were harmless already. A table whose damaged value was replaced has the hash of a sound one, and passes its scrub. A rewind puts the damaged value back under a fresh check, but then finds that the hash is not the published one, and serves nothing.

## Cost

Until that first agreement, a new primary reads each large value that it replaces.

## Tries and wrong guesses

The first plan was to let the primary follow the followers' rule, and verify while a snapshot waits. That is too late: a snapshot ends on the published hash, and the write that sets it right may have been decided already.

Verifying every large value that is replaced was not built. One write can remove many values of 256 KiB, at 15 µs each, so the work would no longer be in proportion to the request.
