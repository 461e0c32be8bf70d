# K222: a large `retransmit_buffer` cost the retained log

Status: fixed.

## Found by

The outside check of 0.6.0, on storage.

## How it showed

With a buffer of 1 GiB and `retain_log` of 128 MiB, voters on disks of the documented size kept 8 to 32 MiB of log, and took checkpoints without pause.

## Cause

The fix of K151 kept room for the table to grow by all that may be in flight, which is half the buffer. The documented size has no such term.

## Fix

That reserve is at most `storage.checkpoint_after`, or what the log really holds beyond the table. If the table outgrows it, the voter folds its log (K217).

## Test

`test_a_large_buffer_costs_no_retained_log_on_disks_of_the_documented_size`, which was seen to fail without the fix. The finder's script passes.

## Cost

None.

## Tries and wrong guesses

None.
