# K630: Python's `forget()` hid a write that a promotion had lost

Status: fixed.

## Found by

The [outside check of two sites](../outside-check-of-two-sites.md), by reading. No release had it.

## How it showed

A client wrote behind a cut link, and the other site was promoted. Its `forget()` then succeeded there, and it was never told of the lost write.

## Cause

One outcome stood for both the last acknowledged number and the last request number. `forget()` cleared it before it looked for the primary, and a client with no claim skipped the check altogether.

## Fix

The two numbers are kept apart, as in the C++ library. `forget()` clears only the request number.

## Test

`test_a_client_that_forgets_its_name_is_still_told_of_its_lost_write` fails without the fix.

## Cost

None.
