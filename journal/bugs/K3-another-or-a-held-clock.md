# K3: reads on another clock, or on a held one

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

A reader that was forked into a time namespace 60 s behind served a dead node's table. And a replica whose machine was held for 500 ms with its clock served reads that old.

## Cause

The clocks were compared once, when the table was mapped. For the held clock, a deadline is only as good as the clock that it is on.

## Fix

A forked child compares the clocks again.

**No fix is possible for the held clock.** Take a run without faults in which a replica serves a read. Now hold that machine with all its clocks just before the read, for 500 ms in which the primary applies a write, and delay its frames by as much.
Its memory, its clocks and the frames that it has are the same in both runs, so it serves the read in both or in neither. Only an answer to a question sent after the read began could tell them apart. A local read is promised to make no system call,
and 20 million reads a second cannot each ask the primary. A hold that any clock of the machine counts is already refused.

## Test

`TableFileTest.AReaderThatIsForkedOntoAnotherClockRefuses`. The held clock has a test in `test_clocks.py` that is expected to fail.

## Cost

A process that has a table open reads two files of `/proc` after each fork.

## Tries and wrong guesses

None.
