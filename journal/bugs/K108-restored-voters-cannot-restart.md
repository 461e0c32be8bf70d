# K108: after a restore on a voter with more `memory`, the others could not start again

Status: fixed.

## Found by

The second outside check of 0.5.1, on the operator's tools.

## How it showed

After a power cut, four voters refused their checkpoints as those of "a cluster whose capacity is 50331648 bytes", though it was 33554432.

## Cause

They had fetched their snapshots before the log set a capacity. A start then took the snapshot's preamble for the capacity, but that is the donor's
`memory`.

## Fix

With no capacity in the checkpoint, a start needs only that its contents fit. A capacity later in the log is enforced as always.

## Test

`test_voters_with_less_memory_than_the_restored_one_start_again`.

## Cost

None.

## Tries and wrong guesses

None.
