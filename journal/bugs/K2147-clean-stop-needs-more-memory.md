# K2147: A clean stop needed six times the stated extra memory

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs.

## How it showed

On ten cores, the stop of a table of 1,278 MiB held up to 282 MiB more, where the manual and the start's check allow one piece.

## Cause

Up to 16 threads each copied 16 MiB at once, and a piece gives its memory back only when all of it is copied. Nothing held the threads back.

## Fix

A thread copies 2 MiB at a time, and only while all that has been copied is within one piece of what has been given back. Pieces that were reserved and unused count, so only a full table waits. The smaller stretches also bound what a start holds twice, to 2 MiB a thread.

## Test

`TableFileTest.KeepingItTakesOnePieceMoreOnAnyNumberOfCores`. On four cores, the tester's stop held 48 MiB more, which is one piece, against 114 MiB before.

## Cost

That stop took a median of 0.52 s, against 0.51 s, in five runs each on four cores of a busy machine. On many cores, the threads of a full table now wait while each piece is freed. That was not timed, nor was a table of 13 GB.

## What was tried or left

A piece is a 32nd of the file rounded up to 16 MiB, which the manual now says.
