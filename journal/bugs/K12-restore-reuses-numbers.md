# K12: restores used sequence numbers again

## Found by

The project's own documents, and the outside check of 0.5.1, on the data tools.

## How it showed

A restored cluster was backed up, and that backup was restored twice within four minutes. Both results gave the same numbers to different writes. A
clock that was an hour back did the like, as did a second restore just after five power cuts.

## Cause

The first number was the clock's, or the input's plus 2^32 if that was higher. The second is the same each time, and runs ahead of the clock on which
later restores count.

## Fix

`plan_fresh_start` always takes the number from the clock, to the nanosecond, and waits until that has passed the input's number plus a skip. The skip
is what the old cluster can have used since its own restore, which its epoch dates, and at most 2^32. So an ordinary restore waits for nothing, and
one that follows another waits about 5 s. A clock that is over 5 minutes behind the input's numbers, its last record or the backup's file is refused,
unless `--ignore-dates` is given.

Two cases stay open, since nothing that `restore` is given tells them from an ordinary one: a wrong date that is still later than the input, and
starts of all five voters after the backup that came faster than one in 4 s, each of which skips 4 s of numbers. No fixed lead or wait covers any
number of those.

## Test

`FreshStart.NoChainOfRestoresGivesANumberToTwoWrites`, `test_two_restores_of_a_restored_cluster_s_backup_share_no_number` and
`RebuildTest.RefusesABackupFromTheFutureUnlessItsDateIsWrong`. `FreshStart.ItPassesNumbersThatTheBackupCannotShow` is expected to fail.

## Cost

The wait, and one more option.

## Tries and wrong guesses

Waiting out the whole 2^32 would hold up a second recovery for four minutes. Running ahead of the clock at half its rate needs no wait, but fails when
the next restore is of an older backup. Both were worked out on paper only.

For a short while the refusal advised `--ignore-dates` before the commands had it, which an outside check found.
`test_a_clock_that_is_behind_the_backup_is_refused` now runs both commands with it.
