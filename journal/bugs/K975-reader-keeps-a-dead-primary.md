# K975: a reader that started in a fail-over learned no voters for 2 s

Status: fixed.

## Found by

An older bug's script, in one run of four, before the release of 0.8.0.

## How it showed

A reader was given one replica, just after the primary had died. When that replica stopped, a second after the election, every read was refused.

## Cause

The new roster asked a node for its primary every 100 ms if it had named none, but only every 2 s if it had named a dead one.

## Fix

A primary that cannot be reached counts as none.

## Test

`test_a_reader_soon_asks_again_after_being_told_of_a_dead_primary`, in both languages.

## Cost

One more `INFO` after each failed try to reach a primary.

## Tries and wrong guesses

None.
