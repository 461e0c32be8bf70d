# K162: `INFO` hung if the node's thread stuck in one of the disk's locks

Status: fixed.

## Found by

The search for the cause of [K158](K158-stuck-thread-holds-the-bulletin.md).

## How it showed

A probe stopped a voter's thread again and again. After 892 to 1,335 stops, in three runs, `INFO` gave no answer. The watchdog went on working.

## Cause

The node's thread takes the disk's locks to report on it, and `INFO` and the metrics needed those locks too.

## Fix

The node's thread copies the disk's figures into its bulletin, with the rest of what `INFO` shows.

## Test

`test_a_voter_answers_info_wherever_its_thread_sticks`, which showed the bug in most runs.

## Cost

While that thread is stuck, the disk's figures are as old as the others.

## Tries and wrong guesses

None.
