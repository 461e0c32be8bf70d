# K109: after `recover`, an acknowledged number could name another write

Status: fixed.

## Found by

The second outside check of 0.5.1, on the operator's tools.

## How it showed

A primary that was cut off logged write 2, which never committed. The others acknowledged another write 2, and then lost their disks. After `recover`
on the survivor, `READAFTER 2` served a state without the acknowledged write.

## Cause

A new primary uses the numbers of uncommitted writes again, and `recover` kept the survivor's whole log under its own numbers. So did `restore --log` with a voter's folder.

## Fix

Both still keep every write, but discard the numbers after the last that the log shows as committed, and say so. Their opening record names the first such number.

A record shows only what was committed before it, so by itself this would discard the last write's number in every recovery. So a primary logs an empty record, a mark, once writes have paused for `timers.probe`.

## Test

`test_a_number_that_the_survivor_and_the_lost_voters_gave_to_two_writes_is_refused` fails without the fix. So does `RebuildTest.OnlyNumbersThatTheLogShowsAsCommittedStay`, which also covers `restore --log`.
`PowerCut.EveryLogShowsTheLastWritesBeforeAPauseAsCommitted` and `test_recover_keeps_the_number_of_the_last_write_before_a_pause` cover the mark.

## Cost

One more sync and 4 KiB of log for each pause in the writes, so at most ten a second. Version 4 has one more kind of record, and a longer opening.

If the survivor stopped under load, or within 100 ms of the last write, `READAFTER` and `UNCHANGED` refuse the numbers of its last writes, though those are kept and may have been acknowledged. That cannot be avoided:
a survivor that crashed just after its last write was acknowledged has the same bytes as one that crashed with that write unsent. Of the two possible errors, a refusal is the safe one.

## Tries and wrong guesses

The bug was first left open, since neither half is enough alone. Saving the mark in the promise was passed over: that sync counts as no progress, so on a slow disk it could make a write behind it overdue.
Skipping numbers at every election would end the reuse itself, but the numbers must be gapless.
