# K1182: a program that keeps writing takes a voter's held room

Status: open.

## Found by

A tester, which was a model, by trying to break the fixes of [K264](K264-one-short-disk-holds-up-a-cold-start.md) and [K260](K260-remake-has-no-room.md).

## How it showed

A logger filled one voter's disk, and tried again every 0.1 s. In 12 rounds of overwrites of a table of 15 MB, it took 49 MB more from the running voter. After a stop of all five, the cluster served nothing until its file was removed. Nothing was lost. With the disk filled only once, the cluster started.

## Cause

The voter gives its [held room](../held-room.md) back to the file system just before it reserves it for a checkpoint. It frees a replaced checkpoint before it holds that room again. What another program takes in those gaps is never regained, so the room shrinks to nothing.

## Fix

None has been tried. Left to try: never free that room. Keep the replaced checkpoint as the held file, and write the next one into it, as segments are recycled. That must wait for every reader of the old checkpoint, and gains nothing on a file system that copies on write.

## Test

`test_a_program_that_keeps_writing_takes_no_checkpoints_room` is expected to fail.

## Cost

None.

## Tries and wrong guesses

The gap was known, and was thought too short to matter. But its losses add up.
