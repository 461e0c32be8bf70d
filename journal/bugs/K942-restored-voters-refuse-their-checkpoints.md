# K942: restored voters refused their own checkpoints

Status: fixed.

## Found by

A tester, which was a model, that tested the core.

## How it showed

A table whose `ONCE` records had passed the capacity was restored on a voter with more `memory` than the others. The cluster served. After a kill of all five, the other four refused to start.

## Cause

They had loaded their snapshots before the log had a capacity, so their checkpoints named only the donor's `memory`. A start then demanded that the contents fit `memory`, while the running node had also used the table's margin.

## Fix

A start makes that check only for a checkpoint that was made for this folder, as by `restore`. One from a peer needs only to load. The log's capacity record still stops a node whose `memory` is too low.

## Test

`test_a_full_table_that_was_restored_on_a_larger_voter_starts_on_the_others`.

## Cost

None.

## Tries and wrong guesses

None.
