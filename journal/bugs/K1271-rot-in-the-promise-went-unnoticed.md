# K1271: a running voter missed rot in the newer copy of its promise

Status: fixed.

## Found by

A tester, which was a model, by flipping a bit under the file system while it checked each promise.

## How it showed

The voter carried on, while its promise on disk had gone back by an epoch and a vote. After a kill it started from that, as one of the two bad disks that a cluster survives, and nothing said so.

## Cause

The proofreader accepted either valid copy, as a start must, since a save can be torn. Only a change of the file's time led to a comparison with the count of saves.

## Fix

The proofreader requires the count that the log's thread had reached before the read. It reads twice before it reports, since two saves could overtake one read.

## Test

`WatchTest.RotInTheNewerCopyOfThePromiseTakesBackNoVote`.

## Cost

None.

## Tries and wrong guesses

The tester also asked that `inspect` report a copy that is not valid. In a stopped folder that is what a torn save leaves, so it is no sign of damage.
