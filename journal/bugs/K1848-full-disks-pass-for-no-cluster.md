# K1848: Full disks were reported to a writer as a missing primary

Status: fixed.

## Found by

A model that used release 0.8.0 as an operator would.

## How it showed

With all five disks full, the libraries said "no answer from the primary" and then "found no primary". The benchmark asked whether the cluster was up.

## Cause

A voter that cannot log confirms nothing, and in the end none leads. No field of `INFO` said why, and the libraries kept nothing of what the nodes that they asked had said.

## Fix

A voter whose disk is short of room, and whose log has waited half a second, reports `disk_full`. A client notes that in the answers that it gets anyway, while it searches or while its primary is silent, and names those voters in its error.

## Test

`test_a_writer_is_told_that_the_disks_are_full`.

## Cost

None. A disk that hangs while it is short of room is called full too.

## Tries and wrong guesses

None.
