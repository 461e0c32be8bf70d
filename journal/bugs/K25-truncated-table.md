# K25: truncating the table's file killed the node and its readers

Status: fixed.

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

After `truncate -s 0` of a replica's table, the node and a local reader died of `SIGBUS`.

## Cause

Both map the file, and a page past its end cannot be touched.

## Fix

The table lies in sealed memory, which cannot shrink, and nobody maps its file. [K204](K204-entry-outside-the-hash.md) has the design and its cost. The handler of `SIGBUS` is gone.

## Test

`TableFileTest.ATruncationHarmsNoReaderEvenIfItBlocksSignals`, whose earlier form was expected to fail, and `NoDescriptorCanChangeOrCutIt`.

## Cost

That of K204.

## Tries and wrong guesses

The first fix handled `SIGBUS`. But the kernel ends a process whose thread faults with that signal blocked, whatever its handler.

A first version let a start replace an empty file. `AnotherKindOfFileIsLeftAlone` forbids that, so it was taken out.

Sealing was tried by itself. The kernel refuses to seal a named file of a tmpfs (`EPERM`). A sealed `memfd` does refuse the truncation, but cannot be linked into a folder (`EXDEV`). [K204](K204-entry-outside-the-hash.md#tries-and-wrong-guesses) shows what System V memory would cost, and a `memfd` that is passed over a socket.
