# K87: a slow standby filled its disk with one checkpoint

Status: open.

## Found by

The outside check of 0.5.1, on storage.

## How it showed

On a disk at 92% of the log's rate, the checkpoint of a 34 MiB table grew past 720 MiB, and the voter exited.

## Cause

The checkpoint that ends a pause carries every record of its scan, and nothing slows those. Its size has no bound as the disk's rate nears the log's.

## Fix

It is given up once its records pass the room that the folder's documented size leaves, and tried again a second later.

## Test

`PauseTest.ItsCheckpointStaysSmallThoughWritesOutrunTheDisk`.

## Cost

With a large table, a paused standby resumes only once its disk is about twice as fast as the writes. It serves reads meanwhile.

## Tries and wrong guesses

None.
