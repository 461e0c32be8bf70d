# K2081: a node that had lost its spare cores could load no snapshot

Status: fixed.

## Found by

A tester, which is a model, by starting an empty replica whose settings named more cores than it could use. A preloaded library cut each request for cores down, as a cpuset does.

## How it showed

It was in no release. Of the node's `background_cores` or `catchup.cores`, only its own `core` was allowed. It started, but each snapshot of over 8 MiB failed with "cannot run on cores", so it never served.
By the code, the same befell a node with default settings whose cpuset was moved to other cores while it ran.

## Cause

The threads that receive and load a snapshot go on the cores that were spare at the start. A thread that could not go there ended the transfer.

## Fix

Such a thread stays where it was made.

## Test

`Gang.WorksThoughTheProcessHasLostItsHelpersCores` and `LongSnapshotTransfer.ArrivesThoughTheProcessHasLostItsSpareCores`, which both failed before.

## Cost

None.

## Tries and wrong guesses

A list of which no core is allowed still stops the start, as it should.
