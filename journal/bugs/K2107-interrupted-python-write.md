# K2107: An interrupted Python `write()` was applied and not pending, so the guide's advice doubled it

Status: fixed.

## Found by

A model that tested the clients of 0.9.0, and wrote none of the code.

## How it showed

On Python 3.10, with an alarm whose handler raises, 2,000 additions of 1 gave up to 2,096, although the program looked at `pending` before each repeat. A feed's `next` lost up to 17% of the writes. Later versions do the same if the call goes through `functools.partial`.

## Cause

Python may run a handler in the caller's frame, between a call's return and the storing of its result. The library had protected only its own frames, and its tests counted only those.

## Fix

`write()`, `next()` and a feed's `next()` take a list as `into`. The compiled module appends the result to it in the step that takes the result, where no handler runs. After any exception the outcome is in the list, or the write is pending, or it was never queued. The guide gives that loop.
No library can close the gap for a program that takes only the returned value, so such a program must change if its handlers raise and it repeats calls.

## Test

`test_a_result_that_never_reaches_its_caller_is_in_the_list` fails without the fix, for want of `into`. Another test runs the guide's own loop, and interrupts it at every chance. The tester's program, changed to that loop, gave 2,000 of 2,000 writes and events on 3.10 and through `functools.partial`.

## Cost

One more argument on those three calls, which was not timed.

## Other ways

These were only reasoned through.

- Comparing `last_request()` before and after fails if another thread or the handler itself writes, needs the primary, and cannot see a rejected write.
- Putting back an outcome that is freed while an exception is under way would also put back those that the program had stored in a frame that unwinds.
- Running the handlers once more before the return would make the doubling rare, and no less wrong.
