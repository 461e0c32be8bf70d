# K893: refused or waiting reads held up other connections

Status: fixed.

## Found by

Two testers (models) of 0.7.0, one of the table and one of the clients.

## How it showed

During an unfinished import, one connection pipelined finds of a group of 1 MB, and another's median `PUT` rose from 0.7 ms to about 800 ms. 32 finds that waited for a number raised another's median read from 0.25 ms to 8 ms.

## Cause

A connection's turn ended by the bytes of its replies, so a refusal was free. Reads and finds copied everything before they looked at their number, and did so again at each try.

## Fix

`Viewer` and `Members` count their work, whatever the outcome: bytes copied, and 256 for each key. A connection's turn ends at 512 KiB of it, and all the waiting reads of a thread share one such turn.
A read whose number is still to come copies nothing. A read that meets a half-applied write spins for 64 KiB of work, and is then parked, as on a primary.

## Test

`turns_test.cpp` pipelines the largest request of each reading command, served and under seven kinds of refusal, with no pattern and with 16. It counts each turn's work against one ceiling.
With the counters but without the fix, 11 of its 16 cases failed, the worst with 254 MB in a turn.

## Cost

Two additions in each read, and a comparison if it has a number. With no patience, a read of a key whose write has stalled on a replica is refused after up to 2 ms, and not 1 ms.

## Tries and wrong guesses

The reports named imports and numbers. The test then showed that the worst case was a third: on a replica, each pipelined read of a key in a half-applied write spun for a whole millisecond.
A page of `LIST` is not measured. It has its own limit, and counts as a whole turn.
