# K2126: `tidecast read` printed a value from before an acknowledged write

Status: fixed.

## Found by

A model that tested the operator's tools of 0.9.0.

## How it showed

With a staleness bound of 1 s, the primary was cut off, and a new one acknowledged a kill switch. `tidecast read` then asked the old primary, and printed the switch as off.

## Cause

The command took its number from an ordinary read at a node that called itself primary. That read is only as fresh as the bound.

## Fix

That read has a `MAXAGE` of the time since the command began. So it is served only by a node that a majority has confirmed since then, and otherwise the command looks for the primary again. The tools read the layouts in the same way.

## Test

`test_a_read_believes_no_primary_that_was_replaced` fails without the fix.

## Cost

One more request, and a wait of up to a heartbeat.

## Tries and wrong guesses

`LASTONCE` would prove the same, but the role `read` may not send it. Sleeping for the bound would make every read as slow as the bound is wide.
