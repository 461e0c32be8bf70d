# K144: a write hid a discarded read from its client

Status: fixed.

## Found by

The outside check of the fixes to the clients.

## How it showed

A client read a value that a power cut then discarded. Its next call was a write, so no read was refused, and it read the older
value.

## Cause

The client carried one number, which a write or a claim raised over the discarded one.

## Fix

The highest number read is kept apart, and each read or listing checks it too. When it is refused, the client keeps the number of
its last write.

A read that was sent before that number was read, and was served after the power cut, still raised the number without checking it. That took threads in C++, C and Java, and a signal handler in Python.
So a client now keeps a set, from which a read removes only what it checked. In C++ a number also stands for those up to 2^25 below it: a power cut discards 2^26 + 1 numbers, of which at most 2^24 were used, so
it cannot take the lower and leave the higher. The set therefore holds one number, and one more for each power cut that reads have spanned.

## Test

`Client.AWriteDoesNotHideThatAnEarlierReadWasDiscarded`, `Client.AReadThatSpansAPowerCut…`, `NumbersRead.…`, `test_a_write_does_not_hide_that_an_earlier_read_was_discarded` and `test_a_read_that_spans_a_power_cut…`.
Those of a read that spans a cut fail without the set.

## Cost

A read that follows a write sends one more command, with no round trip. A listing that follows a write gets its page twice. Each read over the network takes a mutex twice more.

## Tries and wrong guesses

The first fix kept only the highest number. A set without the rule of 2^25 would cost each read a command for each other thread.
