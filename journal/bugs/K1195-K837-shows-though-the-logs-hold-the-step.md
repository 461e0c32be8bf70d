# K1195: K837 also showed when every voter's log still held the step

Status: fixed.

## Found by

A model that tested the upgrade from 0.7.0 on real nodes.

## How it showed

Under 0.7.0 a write was stamped two hours ahead, the date was mended, and the voters took a checkpoint. After the upgrade, `CHANGES @time` on a plain replica succeeded without that write.

## Cause

A checkpoint of version 5 tells only the time of its last write, and a start replayed only the log after it. So the new records lacked their mark.

## Fix

That of [K837](K837-time-cursor-skipped-writes.md). A point from such a checkpoint says that it lacks the latest time, so the new records are marked.

## Test

`test_a_step_of_the_date_before_the_last_checkpoint_hides_no_write` in `upgrade.py`, which needs the program of 0.7.0, and the tests of K837, which do not.

## Cost

That of K837.

## Tries and wrong guesses

In `experiments/older-stamps.patch`, a start from such a checkpoint also takes the latest stamp from the log before it. That reads all the retained log at each start, and still misses a step that the log no longer holds.
Its test also passed in four runs without it, on a very busy machine.
