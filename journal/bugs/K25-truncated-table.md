# K25: truncating the table's file killed the node and its readers

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

After `truncate -s 0` of a replica's table, the node and a local reader died of `SIGBUS`.

## Cause

Both map the file, and a page past its end cannot be touched.

## Fix

`BusGuard` handles `SIGBUS` for the tables' mappings, and passes every other fault on. A reader maps zeros over its table, which refuse reads, and opens the file again.
The node empties the file, header first, and gives it its size back. It then finds its header damaged, and reloads.

## Test

`TableFileTest.ATruncatedTableRefusesReadsUntilItIsLoadedAgain` and `TableFileTest.ABusErrorOfAnotherFileStillEndsTheProcess`.
`ATruncationDoesNotEndAReaderThatBlocksSignals` is expected to fail: the kernel ends a process whose thread faults with `SIGBUS` blocked, whatever its handler.

## Cost

A process that opens a `Reader` has a handler of `SIGBUS`. Reads cost the same.

## Tries and wrong guesses

A first version let a start replace an empty file. `AnotherKindOfFileIsLeftAlone` forbids that, so it was taken out.
