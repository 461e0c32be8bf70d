# K1040: an election that is stamped ahead ends a restore by time

Status: fixed.

## Found by

A model that tested the real programs.

## How it showed

A primary was elected while its date was two hours ahead, and the date was mended before the next write. `restore --until-time` then exited 0 without nine acknowledged writes that were stamped before the time. `changes --until-time` left them out too, and `--from-time` printed them.

## Cause

Every reader by time stopped at the first late record of any kind, while the promise, and the marks for a clock that was set back, count only writes.

## Fix

`log::reaches_time` holds only of writes. The search, `restore` and `changes` pass over any other late record, and none proves that a stored log reaches a time. `changes` prints such a record's line if a record of the range follows it.

## Test

`test_elections_ahead.py`.

## Cost

A stored log whose only records after `--until-time` are elections or site records is now refused. Without the option, the command takes the same writes.

## Tries and wrong guesses

The tester proposed that a late election at a log's end should still prove the time. An archive that stops right after that election then lacks earlier writes, which the second test shows.
