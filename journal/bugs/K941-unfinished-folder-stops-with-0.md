# K941: a voter that could not finish its folder exited with 0

Status: fixed.

## Found by

A tester, which was a model, that tested the core.

## How it showed

A voter whose syncs took 12 s lost a segment, and got SIGTERM. It printed only that a thread was stuck, and exited with 0.

## Cause

Its error was to be printed after the unwinding, which waited for the disk's threads. The steward's time limit came first, and always exited with 0.

## Fix

The node gives the steward any error that ends its loop, before the unwinding. If there is none, the steward asks whether the folder is in trouble, which covers a stuck node thread. It prints either, and exits with 1.

## Test

`test_a_stop_that_cannot_finish_the_folder_fails` and `test_a_stuck_voter_that_has_lost_a_file_says_so_as_it_stops`.

## Cost

None.

## Tries and wrong guesses

None.
