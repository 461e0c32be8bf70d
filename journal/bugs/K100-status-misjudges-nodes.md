# K100: `status` misjudged nodes, and warned for good of one damaged frame

Status: fixed.

## Found by

The outside check of 0.5.1, on operations.

## How it showed

Standbys with a larger `timers.scale` showed as not heard, and `--can-stop` refused the last one. With no primary, a dead voter showed as serving for
2.9 s. One damaged frame gave a warning until its receiver restarted.

## Cause

Every node was judged by the primary's `probe`, and by three missed reports whatever it had last said. The warning was of a count since the start.

## Fix

A report carries its sender's `probe`, by which `status` judges it and `--can-stop` waits. With no primary, a report that says serving lapses after
two intervals. A node notes when it last ignored each kind of frame, and `status` warns only of recent ones.

## Test

`Survey.JudgesEachNodeByItsOwnTimer`, `Survey.ShowsNoVoterAsServingForOverTwoSecondsWithoutAPrimary`, `Warnings.OfIgnoredFramesEndWithThem` and
`test_a_node_with_slower_timers_is_heard_and_old_damage_is_dated`.

## Cost

Eight bytes in each probe, and two comparisons in each turn that receives frames.

## Tries and wrong guesses

None.
