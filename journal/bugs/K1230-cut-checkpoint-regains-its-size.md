# K1230: a file that was cut just before its size was set got its size back

Status: fixed.

## Found by

A tester, which is a model, when it ran K69's script again. The same mistake in the log was found by reading.

## How it showed

Another program cut `checkpoint.tmp` while each `fallocate` was held for 200 ms. All five voters replaced their good checkpoints with ones that began with zeros, and after a crash none could start.

## Cause

The writer looked at the file's size and then set it. A cut between the two was undone, with zeros, so each later look passed. There were five such places: a checkpoint's reservation, the undoing of one that failed, its last resize, a segment's growth, and a write that reaches a segment's end.

## Fix

`wal::CutCheck` finds the last written byte that is not zero before the call, and reads it again afterwards. A cut that loses anything loses that byte, so those calls hide none. The rename still did, which was [K1284](K1284-checkpoint-cut-before-its-rename.md).

Three other places set a size and need no check. A spare segment holds nothing when it is reserved. A save of the promise that restores the file's size has just written the newest copy, which is enough for a start. Held room has no name and no contents.

## Test

The tests of `HiddenCut` cut the file inside each of those calls, to nothing, to a block's edge and inside a block. All fail without the fix.

## Cost

Two direct reads, of 32 KiB and 4 KiB, for each 512 KiB of a checkpoint, and for a segment's growth and each write that reaches its end. The first goes further back if the data ends with zeros. The time was not measured.

## Tries and wrong guesses

These were weighed and not built. Reading the first block back misses a cut to a later offset. `SEEK_HOLE` misses a cut inside the last block, and depends on the file system. Reading a whole checkpoint back doubles its traffic, and does nothing for the log.
