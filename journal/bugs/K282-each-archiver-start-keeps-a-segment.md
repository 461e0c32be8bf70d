# K282: each start of the archiver kept 64 MiB for good

Status: fixed.

## Found by

The outside stress test of 0.6.0.

## How it showed

Twelve small writes, with a restart after each, took 768 MiB. On a disk of 600 MB, an archive of under 2 MB ran out of room.

## Cause

Each start reserves a new segment, and nothing freed the unused end of the last.

## Fix

A start frees that end. It leaves a torn batch, since a segment without its first batch would look like a hole in the log. What earlier releases reserved in older segments stays until those are removed.

## Test

`test_a_start_frees_the_room_that_the_last_one_reserved`, which was seen to fail without the fix.

## Cost

None.

## Tries and wrong guesses

None.
