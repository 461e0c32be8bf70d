# K144: a write hid a discarded read from its client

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

One case is still open in C++, C and Java. A thread's read that was sent before the discarded number was read, and is served
after the power cut, raises the number without checking it. Checking every such number would cost each read a command for each
other thread. `Client.AReadThatSpansAPowerCut…` shows it, and is expected to fail.

## Test

`Client.AWriteDoesNotHideThatAnEarlierReadWasDiscarded` and `test_a_write_does_not_hide_that_an_earlier_read_was_discarded`.

## Cost

A read that follows a write sends one more command, with no round trip. A listing that follows a write gets its page twice.

## Tries and wrong guesses

None.
