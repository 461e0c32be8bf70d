# K12: restores used sequence numbers again

Status: fixed.

## Found by

The project's own documents, and the outside check of 0.5.1, on the data tools.

## How it showed

A restored cluster was backed up, and that backup was restored twice within four minutes. Both results gave the same numbers to different writes. A
clock that was an hour back did the like, as did a second restore just after five power cuts.

## Cause

The first number was the clock's, or the input's plus 2^32 if that was higher. The second is the same each time, and runs ahead of the clock on which
later restores count.

## Fix

In 0.6.0, `plan_fresh_start` always takes the number from the clock, to the nanosecond, and waits until that has passed the input's number plus a skip. The skip
is what the old cluster can have used since its own restore, which its epoch dates, and at most 2^32. So an ordinary restore waits for nothing, and
one that follows another waits about 5 s. A clock that is over 5 minutes behind the input's numbers, its last record or the backup's file is refused,
unless `--ignore-dates` is given.

Each election by all five voters skips 4 s of numbers, so several in a row put a restored cluster ahead of the clock. Now such an election waits until the clock has reached the log's numbers, or until the log has stood still for
4 s, which comes to the same if the clock is behind. So no number is ever more than one skip ahead, and the next restored cluster's first election discards that many. A restore also discards its own number, which lies before that skip.

One machine's date could still be wrong, but later than the input. So each vote carries its voter's date, and a restored cluster's first election, which takes all five, skips from the median. Two dates that are behind then change nothing. The latest of the five would let one date that is ahead use up the numbers.

**No bare number is safe if most of the dates are wrong alike.** Restore a backup at noon, use the cluster and lose it. Then restore the same backup on machines whose clocks say noon. Both runs have the same inputs,
so they choose from the same numbers. A random choice would only make a collision rarer, and all the 2^53 numbers are needed for the years until 2042.

That left a restoring machine whose date was ahead, since numbers never go back. Since 0.7.0 the command takes no number from its clock, and waits for nothing. The founding election alone reads the date, and checks it against the input: see [Numbers after a restore](../numbers-after-a-restore.md).

So since 0.8.0 [a number travels with its book](../a-number-and-its-book.md), and nodes, local readers and mirrors refuse a bare one that two books may share. Two books can still give one number, but neither is taken for the other.

## Test

`RestoreChain.GivesNoNumberToTwoWritesWhateverTheRestoringMachinesDate`, `test_two_restores_of_a_restored_cluster_s_backup_share_no_number` and
`Founding.WaitsAndSaysWhyWhileThreeDatesCannotBeRight`. `test_power_cuts_between_two_restores_give_no_number_to_two_writes` fails without the wait, which the `Skips` tests check for right and wrong clocks.
`Founding.AFolderThatWasRestoredTwiceTakesItsNumbersFromTheDateOfThreeVoters` was seen to fail without the median. On real nodes, with the restored voter's date 200 s behind, a second restore began 197 s of numbers before the first, and now begins after it.
`test_books.py` gives two real clusters the same numbers, and offers them in every way and language. `Books.ANumberIsServedOnlyIfItCanNameNoOtherWrite` has the rule's cases.
`RestoreChain.TakesNoNumberOfAnEarlierClusterUnderThreeDates…` replaced a marked test that demanded different numbers, which the proof above rules out.

## Cost

One more option, and 8 bytes in a vote. A start of all five voters takes up to 4 s longer just after a restore, or while the restored numbers are ahead of the voters' clocks.
Programs that pass bare numbers [need an edit](../a-number-and-its-book.md#cost) before a restore.

## Tries and wrong guesses

Waiting out the whole 2^32 would hold up a second recovery for four minutes. Running ahead of the clock at half its rate needs no wait, but fails when
the next restore is of an older backup. Both were worked out on paper only.

For a short while the refusal advised `--ignore-dates` before the commands had it, which an outside check found.
`test_voters_whose_clocks_are_behind_the_backup_found_no_cluster` now runs both commands with it.
