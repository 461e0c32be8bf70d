# K269: a fold of the whole log had no room

Status: fixed.

## Found by

A lead from the outside check of 0.6.0, on storage, and that check's fuzz of folds.

## How it showed

Another file left a voter 8 MiB beside 42 MiB of log. The table then grew from 3 to 17 MiB, in part within segments that were already made. Neither a snapshot nor a fold fitted, though the voter's share of the disk
could hold two checkpoints, and after a power cut no epoch opened. No data was lost.

## Cause

[K217](K217-grown-table-has-no-room.md) took it that the state at the log's end always fits. It does not if others take that room after the log has grown into its segments,
or if a voter without a table had to write its backlog for an election.

## Fix

If that state has no room, the voter folds the first half of its log, or a quarter, and so on. That frees room for the next try. It then loads the state that was asked for, so the protocol sees no difference, and the simulator is unchanged.

## Test

`test_a_voter_folds_the_start_of_a_log_whose_end_has_no_room`, which was seen to fail without the fix. The fuzz depends on timing. It had failed in two runs of two; four later runs passed, of which one met a fold that did not fit.

## Cost

A fold that does not fit loads the folder several more times, and the voter answers nothing meanwhile. If no earlier state fits either, it needs more room, as before.

## Tries and wrong guesses

None.
