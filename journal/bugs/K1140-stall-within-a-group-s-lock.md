# K1140: a thread that stalls within a lock of the groups hangs its node

Status: open.

## Found by

A model that fixed [K993](K993-stalled-applier.md), by listing every lock that the node's thread shares with appliers and sequencers.

## How it showed

A writer of groups was stopped by a signal while the groups had arrears. The node's next turn at those did not end until the writer ran again.

## Cause

The node's thread makes arrears beside the other threads, under the same spin locks. It needs `find.patterns`, arrears, and a stall within such a lock.

## Fix

Left to try: make arrears only while the other threads are kept out by their latches, or leave them to those threads. Either changes the length of turns under heavy grouped writes, which needs measuring.
A node in this state is stuck, so the watchdog restarts it.

## Test

`GroupsInArrears.AreMadeWithoutWaitingForAWriterThatHasStalled` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None was built. Trying each lock would not do, since the pool's is taken in the middle of a tree's change.
