# K162: `INFO` hangs if the node's thread sticks in one of the disk's locks

## Found by

The search for the cause of [K158](K158-stuck-thread-holds-the-bulletin.md).

## How it showed

A probe stopped a voter's thread again and again. After 892 to 1,335 stops, in three runs, `INFO` gave no answer. The watchdog went on working.

## Cause

The node's thread takes the disk's locks to report on it, and `INFO` and the metrics need those locks too.

## Fix

It is open.

## Test

`test_a_voter_answers_info_wherever_its_thread_sticks` is expected to fail, and shows the bug in most runs.

## Cost

None yet.

## Tries and wrong guesses

None yet.
