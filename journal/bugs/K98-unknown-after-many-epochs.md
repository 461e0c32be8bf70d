# K98: a deposed primary said UNKNOWN after 48 later epochs

## Found by

The outside check of 0.5.1, on the protocol.

## How it showed

A primary was frozen with an unanswered write while the others changed primary 50 times. It woke to an open epoch, and answered `UNKNOWN`.

## Cause

Its epoch had left the new primary's history, so it could not tell how much of its log was kept.

## Fix

With [K44](K44-write-lost-after-unopened-epochs.md), a node remembers at least the last 65,536 epochs that it has run through, and the deposed primary asks about its own.

A part is still open. A node that starts from a checkpoint, or loads a snapshot, knows only the 48 epochs before that. If such a node leads when the deposed primary wakes, the answer is still `UNKNOWN`, which is never wrong.

## Test

`Deposed.APrimaryAnswersAfterMoreEpochsThanAHistoryHolds`. `Deposed.APrimaryAnswersThoughTheNextHasForgottenItsEpoch` shows what remains.

## Cost

None beyond K44's.

## Tries and wrong guesses

A fix for the rest is built, in [K98-last-reigns.patch](../../experiments/K98-last-reigns.patch). A sleeping primary leads no later epoch, so five entries are enough: each point records where every voter's last epoch as primary ended, and a welcome carries the receiver's.
With it the open test passes, as do the simulator's tests and 2,200 fresh seeds. It grows a stored point by 240 bytes, and came too late in the release to be tested on old folders, so it was left out.
It is not complete: `read_checkpoint_label` must still migrate the labels of versions 2 and 3, with `point_bytes(version)`, and `folder.md` must give the new offsets.
