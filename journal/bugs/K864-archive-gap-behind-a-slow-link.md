# K864: the archiver stayed behind one slow link, and lost writes to a gap

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

The route from a standby slowed to 1 MB/s under 8 MB/s of writes. The archiver stayed there while the voters trimmed their logs.

## Cause

`Feed` took any progress for health.

## Fix

`Pace` calls a node slow if the feed mostly waits for it, and neither keeps up nor gains. Feeds, mirrors and the copier share it.

## Test

`test_an_archiver_leaves_a_slow_route`, and `pace_test.cpp` on a fake clock.

## Cost

If every route is slow, a feed reconnects a few times before it settles.

## Tries and wrong guesses

None.
