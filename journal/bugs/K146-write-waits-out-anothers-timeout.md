# K146: a write waited out another thread's timeout

Status: fixed.

## Found by

The outside check of the fixes to the clients.

## How it showed

With the voters down and one thread in `last_outcome()`, another's `submit()` took a whole `timeout`, and its `write()` threw
after two.

## Cause

The fix for K92 made new writes wait for that call, with no deadline, before their own clock began. In Python the clock began only
once a call had its turn.

## Fix

In C++, writes are not held back while the primary is lost. In Python, a call's time counts from when it was made, or from the
loss of the primary if that is later.

## Test

`Client.AWriteDoesNotWaitOutAnotherThreadsSearchForThePrimary` and
`test_a_write_does_not_wait_out_another_threads_search_for_the_primary`.

## Cost

Each Python call on the writing side reads the clock once.

## Tries and wrong guesses

None.
