# K1083: a late last call makes a sound cluster report lost writes

Status: fixed.

## Found by

A model that tested the fix of [K990](K990-three-old-folders.md), which caused it.

## How it showed

After 12 of 30 cold starts with delayed or reordered frames, `status` said that a serving node held records that the voters lacked. That lasted until the next election.

## Cause

A last call that arrives after its election lacks what the winner has written since. Only the comparison with a new primary's log ended the report.

## Fix

A node that leads, or has heard a primary within `timers.failover`, ignores a last call. The report ends as soon as the node hears a primary whose log it shares.
A late call in a longer silence cannot be told from a real one. The node then logs the error, and takes it back on the primary's next frame.

## Test

`test_a_late_last_call_of_sound_folders_names_nobody` in `test_old_copies.py`. It depends on which frames are delayed, so it does not always fail without the fix.

## Cost

One test of a flag in each turn.

## Tries and wrong guesses

None.
