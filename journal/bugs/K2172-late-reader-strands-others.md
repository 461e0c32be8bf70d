# K2172: A reader that opened during a restart left the program's others refusing for good

Status: fixed.

## Found by

A model that tested the clients of 0.9.0, and wrote none of the code.

## How it showed

With 32 threads that each opened a reader every millisecond, a reader that was open throughout still refused 15 s after its node served again.

## Cause

The late reader had found the dead run's label and no answer, and added a stand-in for that table after the next run's had been attached. Readers follow only the newest table.

## Fix

A reader that gets no answer takes the newest table if that is live. The source's thread also moves the last live table past those that have let go, which covers a thread that adds a real table just as its run ends.

## Test

`TableFileTest.AReaderThatOpensLateHidesTheNextRunFromNoOther` stages the first race with a symbolic link, and fails without the fix. The second was found by reading, and has no test.

## Cost

None on a read.
