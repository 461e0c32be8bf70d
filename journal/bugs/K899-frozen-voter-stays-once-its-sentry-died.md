# K899: a frozen voter stayed once its sentry had died

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md).

## How it showed

A standby's sentry was killed, and the standby later froze. Nothing asked systemd to restart it.

## Cause

The sentry was forked before any thread started, and could not be forked again.

## Fix

The steward starts another, at most once a second, by running the program anew. A sentry gets its settings as the first message on its line. The lifeline is now in a memory file, so every sentry waits on the one that the node's thread has held since the start. No other thread ever unlocks or unmaps it.

## Test

`test_a_sentry_that_has_ended_is_replaced`.

## Cost

One more open file in a voter.

## Tries and wrong guesses

Turning systemd's own timer back on was rejected on paper: a freeze of all five would then cost their seats.
