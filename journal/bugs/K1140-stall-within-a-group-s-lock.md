# K1140: a thread that stalls within a lock of the groups hangs its node

Status: fixed.

## Found by

A model that fixed [K993](K993-stalled-applier.md), by listing every lock that the node's thread shares with appliers and sequencers.

## How it showed

A writer of groups was stopped by a signal while the groups had arrears. The node's next turn at those did not end until the writer ran again.

## Cause

The node's thread makes arrears beside the other threads, under the same spin locks: that of the queue, of a tree's root, of the pool, and of whoever makes arrears.
It also freed keys that those threads had allocated, which can take a lock of their allocator.

## Fix

Whoever makes arrears takes the root's lock and the whole pool before a change begins. It waits some microseconds for each lock, and otherwise leaves the rest for its next turn.
If the queue is locked when a change has been made, that change is struck off later. Until then its tree stays marked, so readers wait and later changes join the queue.
The threads that add to the queue free its old keys, two for each new one.

The node's thread thus goes on, and K993's deadline deals with the thread that has stalled.

## Test

`StalledWriter.HoldsUpNoTurnAtTheArrears` stops a writer at 5,000 chance places, allows the turns at each 200 ms, and then checks the groups. Both its cases failed without the fix.
It replaces a marked test with one such writer, which took 38 s once it passed. A stop seldom falls within the pool's lock, so `Pool.IsNotWaitedForByAThreadThatClaimsIt` covers that.
No test stalls a thread of a real node among the groups.

## Cost

A writer that needs a block may wait for one whole change of the arrears, where it waited for one block. The queue keeps the memory of its last keys until there are arrears again. Neither was timed.

## Tries and wrong guesses

Trying each lock was thought not to do, since the pool's is taken in the middle of a tree's change. But it can be taken first.
Keeping the other threads out during the node's turn was not built. The turns follow each other closely while there are arrears, so they would starve those threads.
