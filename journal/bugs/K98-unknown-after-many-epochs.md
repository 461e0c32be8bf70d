# K98: a deposed primary said UNKNOWN after 48 later epochs

Status: fixed.

## Found by

The outside check of 0.5.1, on the protocol.

## How it showed

A primary was frozen with an unanswered write while the others changed primary 50 times. It woke to an open epoch, and answered `UNKNOWN`.

## Cause

Its epoch had left the new primary's history, so it could not tell how much of its log was kept.

## Fix

With [K44](K44-write-lost-after-unopened-epochs.md), a node remembers at least the last 65,536 epochs that it has run through, and the deposed primary asks about its own.

A node that starts from a checkpoint, or loads a snapshot, knows only the 48 epochs before that. But a sleeping primary leads no later epoch, so five more entries are enough.
Each point records where every voter's last epoch as primary ended, and a welcome carries the receiver's. An opening's random tag names its primary.

## Test

`Deposed.APrimaryAnswersAfterMoreEpochsThanAHistoryHolds` and `Deposed.APrimaryAnswersThoughTheNextHasForgottenItsEpoch`. The second was an expected failure until the fix.
The model breaks `deposed_primary_is_told` without its rule `reigns_are_remembered`.
`test_files_written_by_an_earlier_release_open_whole` covers the shorter points of older folders and backups.

## Cost

A stored point is 240 bytes longer, and a welcome 48, in version 4. A tag has 3 random bits fewer.

## Tries and wrong guesses

The first fix stopped at the 65,536 epochs in memory.
