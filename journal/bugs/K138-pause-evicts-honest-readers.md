# K138: A node that woke from a pause evicted honest readers

Status: fixed.

## Found by

The outside check of the fixes to the client port.

## How it showed

A standby that was frozen for 2.5 s, five times, closed 8 to 10 readers that took their large replies at once. 0.5.1 does so too.

## Cause

The pause counted as time in which the memory had stayed full.

## Fix

A client thread that has not run for half a second starts those 2 s again.

## Test

`test_a_pause_of_the_node_is_not_held_against_its_readers`.

## Cost

None.

## Tries and wrong guesses

None.
