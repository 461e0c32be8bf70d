# K88: Large reads took twice the memory that is allowed

Status: fixed.

## Found by

The outside check of 0.5.1, on wire commands and access, and the one on bad input.

## How it showed

Eight threads with 64 MiB between them took 527 MiB for eight reads. 800 slow readers of 512 KiB took 438 to 536 MiB, where 291 were allowed.

## Cause

A read of any size was admitted unless its thread's budget was already spent. It was charged for one copy of its values, and not for the encoded pieces on their way or for its thread.

## Fix

A large read is charged 1.5 MiB more, and waits in the line of [K32](K32-client-memory-deadlocks.md) until it fits. The two cases now take 76 and 152 MiB.
A read must copy all its values at one number, so one of 64 MiB cannot fit a smaller share. Threads take turns at such reads, so a node exceeds its budget by at most one of them. With the default budget and one thread, every read fits.

## Test

`SmallBudget.ThreadsTakeTurnsAtReadsThatExceedTheirShares`, and `test_large_reads_are_charged_all_that_they_hold`.

## Cost

Fewer large reads run at once, and those larger than a thread's share run one at a time.

## Tries and wrong guesses

None.
