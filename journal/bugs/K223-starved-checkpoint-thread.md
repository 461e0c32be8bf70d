# K223: a starved checkpoint thread left the log without a bound

Status: fixed.

## Found by

A unit test on an overloaded host.

## How it showed

`SlowCheckpoints.HoldBackALogThatWouldOutgrowItsBound` failed once, with two segments too many.

## Cause

The checkpoint's thread has a low priority. It set the log no limit between checkpoints, and lifted the limit for each nap of a checkpoint that waited. So the log grew freely for as long as that thread got no CPU.

## Fix

The log always has a limit. Each time that the thread lets it go, it may grow until a checkpoint is due, and by half of `storage.checkpoint_after` more.

## Test

`SlowCheckpoints.HoldBackTheLogThoughTheirThreadGetsNoCpu`, which was seen to fail without the fix.

## Cost

A voter whose checkpoint thread does not run at all while that much is logged waits for it. An election lifts the limit, as before.

## Tries and wrong guesses

The first failure was never reproduced, so that this was its cause is an inference.
