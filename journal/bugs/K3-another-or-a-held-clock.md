# K3: reads on another clock, or on a held one

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

A reader that was forked into a time namespace 60 s behind served a dead node's table. And a replica whose machine was held for 500 ms with its clock served reads that old.

## Cause

The clocks were compared once, when the table was mapped. For the held clock, a deadline is only as good as the clock that it is on.

## Fix

A forked child compares the clocks again.

The held clock remains. A machine that is held with all its clocks, and whose frames become late by as much, sees exactly what it would have seen with no fault. Only a round trip begun after the read could tell the two apart, and a local read makes none.

## Test

`TableFileTest.AReaderThatIsForkedOntoAnotherClockRefuses`. The held clock has a test in `test_clocks.py` that is expected to fail.

## Cost

A process that has a table open reads two files of `/proc` after each fork.

## Tries and wrong guesses

None.
