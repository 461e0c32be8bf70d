# K611: `changes --log` printed a misfit as if it had taken effect

Status: fixed.

## Found by

[The outside check](../outside-check-of-groups.md) of a limit that [K497](K497-misfit-behind-a-snapshot.md) had left.

## How it showed

The folder of a voter that stopped before it had a sound table again showed a committed misfit with its patches, and no mark. The manual said to add `--backup`, but nothing told an operator which folder needs that.

## Cause

The command relied on notes that a voter writes only once its table agrees with another.

## Fix

The command loads the folder's checkpoint and log, as a start would, and takes the list from that table. The notes now serve only a folder that does not load, and the command says when that is so.

## Test

`test_a_voter_that_took_a_snapshot_in_place_of_a_misfit_leaves_it_out_too` also reads the folder with its note removed. That failed without the fix.

## Cost

Reading a voter's folder takes the memory of its table, and about the time of a start. Neither was measured at full size.

## Tries and wrong guesses

A note written as soon as a voter meets a misfit was weighed on paper. It misses the primary, which cannot see its own misfit, and any crash before the sync.
