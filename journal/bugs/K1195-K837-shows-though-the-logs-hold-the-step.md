# K1195: K837 also showed when every voter's log still held the step

Status: open.

## Found by

A model that tested the upgrade from 0.7.0 on real nodes.

## How it showed

Under 0.7.0 a write was stamped two hours ahead, the date was mended, and the voters took a checkpoint. After the upgrade, `CHANGES @time` on a plain replica succeeded without that write.

## Cause

A checkpoint of version 5 tells only the time of its last write, and a start replayed only the log after it. So the new records lacked their mark.

## Fix

None has landed. In `experiments/older-stamps.patch`, a start from such a checkpoint also takes the latest stamp from the log before it. [K837](K837-time-cursor-skipped-writes.md) would remain for a step that the log no longer holds.

## Test

`test_a_step_of_the_date_before_the_last_checkpoint_hides_no_write`, in that patch. It is not marked, since it has not been seen to fail again.

## Cost

With the patch, until its first checkpoint after the upgrade, a voter reads all of its retained log at each start.

## Tries and wrong guesses

The test passed with the patch, but also in four runs without it, on a very busy machine. The guess that the replica's snapshot held the only new write was wrong, since a second write changed nothing. So the patch is unproven. The next step is to see whether the unpatched replica says `GONE`, and why.
