# K1904: a replaced voter's readers could not fall back while it loaded

Status: fixed.

## Found by

A tester, which is a model, by reading through a voter's table, and watching `TABLE.origin`, while that voter came back with an empty folder.

## How it showed

It was in no release. Once the voter had joined, its readers dropped the other nodes as being beyond a cold start. They were refused until it had loaded a snapshot, which takes longer the larger the table is.

## Cause

The fix of [K1661](K1661-fall-back-passes-a-witness.md) takes a voter's era from its table. An empty table has none, and the node wrote that over the era in the file.

## Fix

A node with no era keeps the file's, if that is of the same cluster and book. If the file is gone too, as after a reboot, the voter's readers still wait for its table.

## Test

`OriginFile.ANodeThatIsEmptyStillNamesTheLastEraThatItFollowedInThatBook`, which failed before.

## Cost

Until it has an era, the node reads the file at each tick.

## Tries and wrong guesses

A plain replica was not affected, since its witness has the era before it loads. Nor was a voter that restarted, fell out of the log or found damage in its table.
