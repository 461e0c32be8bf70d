# K1055: a new archive starts in the log of a primary that was cut off under load

Status: fixed.

## Found by

A model that tested the real programs.

## How it showed

The primary was cut off with 3,000 unanswered writes. A new archive began at write 1, which only that voter had, stalled, and got a gap that included a write made after it began. Release 0.7.0 did not do so.

## Cause

The fix for K971 chained the voters' logs by their logged ends. A deposed primary's end has numbers that the next primary uses again.

## Fix

`oldest_logged` orders and chains the logs by what each voter has applied.

## Test

`test_a_new_archive_passes_over_a_primary_cut_off_under_load`.

## Cost

A voter that is loading a snapshot reports nothing applied, so its log does not move the default start back.

## Tries and wrong guesses

None.
