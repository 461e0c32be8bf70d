# K2102: With a pool, `WAITREMOTE 0` confirmed a write that the partner lacked

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, with redis-py 4.3.4 against unchanged nodes.

## How it showed

Eight threads shared one client. About a fifth of their calls succeeded with a number below the caller's own write, and a promotion then lost such a write.

## Cause

Zero stood for the last write of whichever connection the pool had lent.

## Fix

Zero stands for the higher of two numbers: the last that this node has answered on any connection, and that of a read on it as primary, which covers earlier primaries. It is fixed when the wait begins. `CHANGES` uses the first number too, where it used its connection's.

## Test

`SiteCommands.ZeroStandsForTheWritesOfEveryConnectionAndOfEarlierPrimaries`.

## Cost

One shared maximum for each answered batch. Under load, the wait also covers others' writes of the same moment. A connection that has made no write no longer gets `ERR`.
