# K1056: a thread for each request made a Python client grow

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

A client that had ever opened a feed kept about 200 bytes for each ended thread that had called it.

## Cause

Since K944's fix, each request calls `tidecast_client_share_nodes`. That kept its text in the calling thread's results, which outlast the thread.

## Fix

That call copies into its caller's buffer.

## Test

`test_ended_threads_leave_nothing_in_a_python_client_that_had_a_mirror` measures 205 bytes without the fix.

## Cost

The call's signature changes. No release had it.

## Tries and wrong guesses

None.
