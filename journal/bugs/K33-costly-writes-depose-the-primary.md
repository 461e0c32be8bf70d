# K33: one legal write deposed each primary that tried it

Status: fixed.

## Found by

The project's journal, and the outside check of 0.5.1, on commands.

## How it showed

A `WRITE` that removed 1,000 large values, or a `PUT` with thousands of changed places followed by 1,023 guards, kept the node's thread busy for about 100 ms. The standbys elected another primary, and the write got `NOTPRIMARY` again and again.

## Cause

Work was bounded by the requests' size, but two kinds did not follow it. The undo log copied each removed or replaced value into fresh memory. And a `PUT` became up to 7,700 patches, each with a copy of its key, which every later clause walked.

## Fix

The undo log borrows a large value from its hole, and copies it only when a put takes or closes that hole, which is in proportion to the put. A `PUT` becomes at most 64 patches, whose keys weigh no more than the value.
The verification that [K1](K1-damage-decides-a-write.md) adds is done ahead of the batch for large entries, 1 MiB in a turn.

## Test

`src/state/writes/cost_test.cpp` counts turns, allocated bytes and changes, not time.

## Cost

A `PUT` that changes more than 64 places of a value logs the whole value. In a table that has an entry of over 4 KiB, each clause's key is looked up once more.

## Tries and wrong guesses

None.
