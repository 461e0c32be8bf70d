# K89: readers touched a table that was given up

Status: fixed.

## Found by

The outside checks of 0.5.1, on the client libraries and on storage.

## How it showed

On a tmpfs with little spare room, a node's restart killed its readers with `SIGBUS`, or readers kept it from starting. Reads ended a node that was copying its removed table. After a stopped node's table was removed, an open reader kept the memory that the next start needed.

## Cause

A read probed the index before it looked at the deadline, and on a tmpfs a read of a hole takes a page. A reader also kept its old mapping until there was a new table.

## Fix

A reader does not probe a withdrawn table. The node punches the old file once more after the new one has its name, for reads that were under way, and a fault in such a read is now a refusal ([K25](K25-truncated-table.md)).
A refused reader that finds the file removed lets go of its mapping. A reader that never reads cannot, so the guide truncates the file before it removes it.

## Test

`TableFileTest.ReadsTakeNoMemoryFromATableThatWasGivenUp` and `TableFileTest.AReaderLetsGoOfAKeptTableWhoseFileIsRemoved`.

## Cost

One load, of a line that the read needs anyway.

## Tries and wrong guesses

None.
