# K208: `--can-stop` counted a voter that had just paused its log

Status: fixed.

## Found by

A lead of the outside check of 0.6.0, on the operator's tools, which was staged later.

## How it showed

It was found by reading. For up to half a second after a voter's log paused, `--can-stop` counted it as one of the three that remain.

## Cause

`is_sound_voter` knew of a paused log only through `sync_ms`, which takes 500 ms to reach its limit.

## Fix

`INFO` and `NODES` have `log_paused`, and such a voter is not sound.

## Test

`Stop.NeedsThreeOtherSoundVoters` has the case, and `test_can_stop_counts_no_voter_that_has_paused_its_log` fills a real disk. The second fails on the old program only for want of the field.

## Cost

None.

## Tries and wrong guesses

The first suspicion was that `--can-stop` says yes beside a full disk for good. Staged with a full disk and with a slow one, it said no, because `sync_ms` had passed 500 by the time that it was asked.
