# K2177: Threads that shared a Python reader did not fall back, or waited 2 s

Status: fixed.

## Found by

A model that tested the clients of 0.9.0, and wrote none of the code.

## How it showed

With the table's file gone, four threads had up to 62% of their reads refused as `unreachable`. Beside a frozen node, opening took 4.1 s and a read 2 s.

## Cause

A read that overlapped another made a session, which opened the table twice, and each opening needs the file and waits for the node.

## Fix

`Reader::session()` shares the table that is already open. `FallbackReader` and Python's readers are built on it, so only the first opening looks at the file. The tester's script then opened in 1.1 s, and served all 10,078 reads.

## Test

`FallbackTest.ASessionNeedsNoFile` and `test_threads_that_share_a_reader_need_no_table_file` fail without the fix.

## Cost

None.
