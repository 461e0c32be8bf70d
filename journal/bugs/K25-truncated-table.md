# K25: truncating the table's file killed the node and its readers

Status: open.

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

A thread that blocks it again after that still dies. A read promises to make no system call, so it must touch the mapping, and can neither see nor change its signal mask, which only the kernel holds. So the touch must not fault, and the file must be one that cannot shrink. Only a file without a name can be sealed so, and a table needs its name to be opened by other users and to outlast a clean stop.

Root can also make a named file immutable, and the packaged unit [does so](K204-entry-outside-the-hash.md#the-immutable-flag) while its node runs. An immutable file cannot be removed either, so a stopped node's table goes without the flag.
The bug remains for that table, and for a node that runs without the unit. The file is read-only even for its owner, so it takes root or a `chmod`.

## Test

`TableFileTest.ATruncatedTableRefusesReadsUntilItIsLoadedAgain` and `TableFileTest.ABusErrorOfAnotherFileStillEndsTheProcess`.
`BlockedSignals.ATruncationDoesNotEndTheReader` failed before reads unblocked the signal. `BlockedSignals.NorIfItBlocksThemAfterItsFirstRead` is expected to fail.

## Cost

A process that opens a `Reader` has a handler of `SIGBUS`. A thread's first read makes one system call, and the rest test a flag.

## Tries and wrong guesses

A first version let a start replace an empty file. `AnotherKindOfFileIsLeftAlone` forbids that, so it was taken out.

Sealing was tried by itself. The kernel refuses to seal a named file of a tmpfs (`EPERM`). A sealed `memfd` does refuse the truncation, but cannot be linked into a folder (`EXDEV`). [K204](K204-entry-outside-the-hash.md#tries-and-wrong-guesses) shows what System V memory would cost, and a `memfd` that is passed over a socket.
