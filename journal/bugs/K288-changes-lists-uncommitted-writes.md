# K288: `changes --log` listed writes that never took effect

Status: fixed.

## Found by

An outside check of 0.6.0.

## How it showed

A killed primary's folder listed 34 uncommitted writes like any other, and the command exited with 0. One write to a primary that is cut off shows it too.

## Cause

A voter logs a write before it is committed. `changes` printed the whole log, and only the guide warned of its end.

## Fix

The command fails at the first write that the log does not show to be committed, by the rule that `recover` uses. `--uncommitted` prints such writes, marked.

That rule read all the log since the checkpoint. It now starts at the position that the last record calls committed, so a short range stays quick.

## Test

`test_a_folders_write_that_was_never_committed_is_not_listed_as_made` fails without the fix.

## Cost

A voter that stops under load, or within `timers.probe` of a write, cannot show that its last writes were committed, even if they were. Reading those needs the option.

## Tries and wrong guesses

Two simpler fixes were weighed and not built. A mark alone goes unseen by a program that was written before it. Stopping in silence would leave out writes that may have been acknowledged, though the command promises to give each or fail.
