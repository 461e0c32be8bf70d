# K116: `changes` left a command running on a voter whose disk hangs

Status: fixed.

## Found by

The second outside check of 0.5.1, on the operator's tools.

## How it showed

After 16 runs of `changes` beside one hung disk, that node refused every backup and export with `ERR busy`.

## Cause

A `LOG` without `FOLLOW` waited for its disk for ever. A client's close is seen as the end of its requests, and only a send shows that it has gone.

## Fix

Any stream whose client has hung up is ended once it has had nothing to send for a second. That covers `SNAPSHOT` and `EXPORT` too.

## Test

`RudeClients.LeavingAStreamThatHangsFreesItsPlace`.

## Cost

A client that closes only its sending side loses a stream that pauses for over a second.

## Tries and wrong guesses

None.
