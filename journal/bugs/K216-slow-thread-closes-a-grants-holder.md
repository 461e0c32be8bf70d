# K216: After an eviction, a slow thread closed honest clients

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

Stalled clients filled the memory, and the client thread shared its core with two busy programs. Now and then a client that had handed its whole write to the kernel was closed.

## Cause

K206 spared a client whose bytes the thread had not read yet, but only in the eviction. The search that follows it took 40 ms without a read for 40 ms of silence.

## Fix

Both ask `Connection::has_stalled`, which looks at the socket. A holder's silence counts from its last read, and not from the start of that turn.
With the primary paused for 45 ms in every 90, the finder's script had 10 of 2,828 honest writes closed, and now has none of 2,197.

## Test

`SmallBudget.AClientIsNotSilentWhileItWaitsForItsGrantOrItsThread` fails without the fix.

## Cost

One system call for each holder of a grant that looks silent.

## Tries and wrong guesses

None.
