# K2183: Truncating a kept table killed the start

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs.

## How it showed

Root truncated the kept table's file while a start was copying it, and the node ended with `SIGBUS`.

## Cause

The start copied from a mapping of the file.

## Fix

It reads the file with `pread`. If a read comes short, or the file is too short afterwards, the node clears what it has taken and loads its table as after a crash.

## Test

`TableFileTest.AKeptTableThatIsCutWhileItIsTakenIsGivenUp`.

## Cost

A start with a kept table of 1,278 MiB took a median of 0.91 s, against 0.50 s, in five runs each on four cores of a busy machine. `pread` fetches each line that it overwrites, which the earlier copy avoided.

## What was tried or left

A stop still writes its new file through a mapping, since a file takes only one `write` at a time. Cutting that file ends a node that was stopping anyway, and its table is not kept.
