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

The kernel ends a process whose thread faults with `SIGBUS` blocked, whatever its handler, and many servers block every signal in their workers. So a thread's first read unblocks it.
A thread that blocks it again after that still dies. Only a system call in every read could see that, and reads promise to make none. Nor can the truncation be prevented: only a file without a name can be sealed.

## Test

`TableFileTest.ATruncatedTableRefusesReadsUntilItIsLoadedAgain` and `TableFileTest.ABusErrorOfAnotherFileStillEndsTheProcess`.
`BlockedSignals.ATruncationDoesNotEndTheReader` failed before reads unblocked the signal. `BlockedSignals.NorIfItBlocksThemAfterItsFirstRead` is expected to fail.

## Cost

A process that opens a `Reader` has a handler of `SIGBUS`. A thread's first read makes one system call, and the rest test a flag.

## Tries and wrong guesses

A first version let a start replace an empty file. `AnotherKindOfFileIsLeftAlone` forbids that, so it was taken out.
