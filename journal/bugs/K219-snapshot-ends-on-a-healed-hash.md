# K219: a backup or a checkpoint ended on a wrong hash that a later write set right

Status: fixed.

## Found by

The outside check of 0.6.0, on the table.

## How it showed

One bit flipped in a follower's value after the scan had passed it. An `ADD` of 5 beside that bit came before the snapshot's end, and an `ADD` of -5, or a removal of the large value, came just after it. The backup succeeded, and `restore` refused it. A checkpoint was spoiled in the same way.

## Cause

A patch of damaged bytes leaves a wrong check, and so a wrong hash. Since [K7](K7-checkpoint-of-a-damaged-table.md), a snapshot ends once the hash has agreed at its end or later. That assumed that a wrong hash stays wrong, and the second write set it right.

## Fix

From a snapshot's end until that agreement, the node verifies what each change replaces. Bytes whose patch left a wrong check always fail that, so either the damage is found or the hash stays wrong.

## Test

`Snapshot.DoesNotEndOnAWrongHashThatALaterChangeSetsRight` fails with the fix taken out. The finder's scripts pass.

## Cost

From the end of each checkpoint or backup until it has applied what the primary had then, a follower verifies up to 4 KiB for each patch.

## Tries and wrong guesses

At first each patch verified its whole entry, which caused [K236](K236-snapshot-end-stalls-a-follower.md).

Ending exactly where the hash has agreed was weighed. A primary learns of that position later, and keeps no old states to end at.
