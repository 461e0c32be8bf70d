# K496: a saturated primary is deposed with no fault

Status: fixed.

## Found by

[The outside check of the threads](../outside-check-of-threads.md).

## How it showed

Unlimited writers filled a polling lab of seven nodes with appliers, sequencers and a sender. After one primary was killed, its successors were deposed three times, 0.7 to 0.8 s apart. Each time one election failed, and the next won 28 ms later.
Even before the kill, each standby refused reads for 30 to 40 ms in a second, in 60 to 107 episodes, the last of them because the primary was `silent`.

## Cause

The sender held its queue's lock during each system call. If it lost its core there, the queue filled, and the node thread waited for room and sent nothing.
A [trace](../refusals-under-load.md) caught one such election: the host stopped the sender's core for about 8 ms, while the primary's own core ran and yielded for 7.8.
The first sighting had no trace, so it is only likely that it had the same cause.

## Fix

Each thread has a socket of its own. After 250 µs, the node thread sends the stalled call's frames itself, and bypasses the queue until the sender is back.

A host that stops the node thread's own core for longer than the fail-over timer still causes an election, as it must.

## Test

`SendersDuty.AStreamLeavesThoughTheSenderStopsInACall` and `TheFramesOfAStoppedCallLeaveThoughNoOthersFollow` fail if the node thread waits for the call.

## Cost

A voter with a sender has one more socket for each network. A stall sends up to 32 frames twice.

## Tries and wrong guesses

The short episodes of `silent` were taken for the primary's silence. But a follower gives that reason for its own stalls and backlogs too, and most were those.
