# K236: the end of a snapshot stalled a follower that was behind

Status: fixed.

## Found by

The outside check of 0.6.0, on the fix of [K219](K219-snapshot-ends-on-a-healed-hash.md), which caused it.

## How it showed

Clients made 500,000 patches a second of one value of 256 KiB. A replica that was paused for a second near the end of a backup served again after 4 s, in place of 0.1 s. With frequent checkpoints, a standby took 74 s.

## Cause

From a snapshot's end until its hash had agreed, each patch verified its whole entry, which took 15 µs. That time covers the node's whole backlog, and not one heartbeat.

## Fix

A patch of a large value verifies only the stretches that it touches, against the subtotals of the rest, as a reader does. That is enough: a patch of damaged bytes leaves their stretch at odds with its subtotal, and no patch elsewhere can set the check right. A put or a removal still verifies the whole.

## Test

`HashInDoubt.APatchReadsOnlyTheStretchesThatItTouches` fails without the fix. `Snapshot.DoesNotEndOnAWrongHashThatALaterChangeSetsRight` now also patches a large value at its start, in its middle and at its end. In the finder's script, the replica serves again after 0.1 to 0.4 s.

## Cost

None.

## Tries and wrong guesses

Verifying a large entry once for each snapshot was weighed. It needs a set of entries, and still reads a megabyte for a patch of eight bytes.
