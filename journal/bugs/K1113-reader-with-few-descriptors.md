# K1113: a reader with few free descriptors does not follow a restart

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of K204.

## How it showed

With four free descriptors, reads were refused as `stopped` while the restarted node served. No release had this bug.

## Cause

The table was handed over in up to 35 descriptors at once.

## Fix

The node sends each descriptor in a message of its own, and then hangs up. The reader waits for that, and maps and closes one piece at a time, so it needs three descriptors.

## Test

`TableFileTest.AReaderNeedsOnlyThreeFreeDescriptorsToFollowARestart`.

## Cost

Up to 33 messages in place of one, each time that a process opens a table.

## Tries and wrong guesses

Waiting for each message in turn would have meant waiting while holding the lock that a fork needs.
