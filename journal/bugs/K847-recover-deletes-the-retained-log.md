# K847: `recover` deleted the log from before a snapshot

Status: open.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

The survivor had once loaded a snapshot. `changes` gave write 1 before the recovery, and its segments were gone afterwards.

## Cause

A salvage did not look for the retained parts, so their segments passed for unused, and were removed.

## Fix

Every survey of a folder finds them. `changes --log --from` reads them too, and reports the gap after them as it does an archive's.

It stays open for `changes --log --from-time` and `restore --log --until`, which still refuse the writes of a retained part. Left to try: let both begin in that part, as `--from` does.

## Test

`test_a_recovery_keeps_the_log_from_before_a_snapshot`.

`test_each_command_reads_the_log_from_before_a_snapshot` shows what is still open, and is expected to fail.

## Cost

None.

## Tries and wrong guesses

Keeping the files was not enough. After a recovery, `changes` looks ahead to its opening, to learn which numbers were discarded, and that failed at the gap. It now crosses a gap whose epochs show that it hides no restore.
