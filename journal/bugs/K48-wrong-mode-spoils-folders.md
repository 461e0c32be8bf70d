# K48: a wrong mode for a moment made every voter spoil its folder

Status: fixed.

## Found by

The outside check of 0.5.1, on operations.

## How it showed

After `chmod 600` on five sound folders for half a second, and then a power cut, no voter started. Each error advised starting empty.

## Cause

The watch took any error of `stat` for a removal. And a voter made its folder again in a way that a start refused until the new checkpoint was in place,
however sound the old files were.

## Fix

Only absence or another identity is a loss. After any other error the voter stops confirming, looks again, and carries on. A segment or a checkpoint
that cannot be made for want of permission or room is tried again.

The new promise now comes first, and tells a start to ignore the new log until a checkpoint names it. A voter confirms nothing meanwhile, so the old
log with the new promise is what a crash would have left. `old_folders.cpp` recognises the folders that 0.5.1 left by the gap after their spares.

The error of a refused start now says to keep the folder, and to start empty only while the cluster takes writes without this voter.

## Test

`test_a_wrong_mode_for_a_moment_costs_no_file`, `test_folders_that_0_5_1_had_begun_to_make_again_start`, the lost spares of `RemakeTest`, and the simulator's
`APowerCutWhileAllFiveMakeSoundFoldersAgainLosesNothing`.

## Cost

None.

## Tries and wrong guesses

The first rule for the folders of 0.5.1 took the promise's draft only beside a second log. One of the five folders that 0.5.1 then wrote for the test had lost
its promise before any new segment existed.

At first a checkpoint whose rename was refused counted as a loss, which cost the retained log. An outside check of the fix found that. It is now given up
and taken again (`ARenameThatIsNotPermittedIsTriedAgain`).
