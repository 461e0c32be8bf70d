# K847: `recover` deleted the log from before a snapshot

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

The survivor had once loaded a snapshot. `changes` gave write 1 before the recovery, and its segments were gone afterwards.

## Cause

A salvage did not look for the retained parts, so their segments passed for unused, and were removed.

## Fix

Every survey of a folder finds them. `changes --log --from` reads them too, and reports the gap after them as it does an archive's.

`changes --log --from-time` and `restore --log` with an end begin in those parts too. A reader now goes through each part in turn, where it jumped from the first to the newest log.

## Test

`test_a_recovery_keeps_the_log_from_before_a_snapshot`.

`test_each_command_reads_the_log_from_before_a_snapshot`.

## Cost

None.

## Tries and wrong guesses

Keeping the files was not enough. After a recovery, `changes` looks ahead to its opening, to learn which numbers were discarded, and that failed at the gap. It now crosses a gap whose epochs show that it hides no restore.
