# K923: a flipped bit in the table's header ended a loading node

Status: fixed.

## Found by

A tester, which was a model, by damaging tables at random.

## How it showed

A node that was loading a snapshot exited with `array::at` when the top bit of its header's condition was flipped. No write was lost.

## Cause

The node's meters took the reason for refusing reads from the shared header, and used it as an index. The header is not mended during a load.

## Fix

They take the publisher's own copy.

## Test

`test_damaged_condition.py`.

## Cost

None.

## Tries and wrong guesses

None.
