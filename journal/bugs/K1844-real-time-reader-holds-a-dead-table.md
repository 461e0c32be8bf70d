# K1844: A real-time reader held a dead node's table

Status: fixed.

## Found by

A model that read release 0.8.0 against the manuals of what it uses, and staged the case.

## How it showed

A reader that was pinned, ran under `SCHED_FIFO` and never slept still held all of its table 4 s after a clean stop. So that stop needed room for two tables.

## Cause

The thread that lets go inherited its creator's core and policy, so it never ran. The threads of a mirror and of a reader that falls back were started in the same way.

## Fix

All of the libraries' own threads start in one place, with the ordinary policy and off a pinned creator's core. See [the decision](../real-time-readers.md).

## Test

`GatewayTest.TheLibrarysThreadIsNeitherRealTimeNorOnTheReadersCore`. A program that has only one core is not tested, since a test cannot make a control group.

## Cost

A real-time program that `taskset` confines to one core has those threads on others.

## Tries and wrong guesses

None.
