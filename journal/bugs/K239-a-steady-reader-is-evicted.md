# K239: A client that read its replies steadily was closed as stalled

Status: fixed.

## Found by

The outside check of 0.6.0, on the client port.

## How it showed

While honest writers kept the memory full, clients that took pipelined replies at 200 or 400 kB/s, and never paused for more than 0.1 s, were closed. In 16 MiB that came with the fix of K215. In 256 MiB with 400 writers it was older.

## Cause

There were two causes. The node saw a client take bytes only when it next sent some, and the kernel calls a socket writable only once a third of its buffer is free. So a client under about 0.6 MB/s looked silent for 2 s.

And where use hovered around two thirds of the budget, each grant was taken back as needless before its request ran. No request then ran on a grant, so the node took the memory for stuck, though writes were flowing.

## Fix

Twice a second, the node looks at how much each waiting socket has yet to deliver, and any change counts as progress. A grant that plenty ends counts as one that was finished.

## Test

`SmallBudget.AClientThatTakesItsRepliesSlowlyHasNotStalled` and `SmallBudget.AGrantThatPlentyEndsCountsAsProgress` each fail without their part. The finder's script closes nobody at either size.

## Cost

One `ioctl` twice a second for each connection that has unsent replies. A client that reads too slowly for its kernel to reopen the window within 2 s still looks silent.

## Tries and wrong guesses

The first fix alone left the case in 256 MiB. A trace of the evictions showed that they came from the rule for stuck memory, and not from the one for stalled clients.
