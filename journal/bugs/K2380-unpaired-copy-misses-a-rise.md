# K2380: a copy that was not yet paired missed a rise of the capacity

Status: fixed.

## Found by

A tester of the operator's tools, which was a model.

## How it showed

A live site that had never been paired raised its capacity while the link was down, and its voters were then replaced. The copy applied writes past its own capacity, and all five of its voters found their tables unsound.

## Cause

The record of a rise has no number, so a voter that loads a snapshot just after it lacks that record and still has every write that the copy needs. The fix of [K1041](K1041-seed-passes-a-rise-of-the-capacity.md) asked for the capacity only once, and the feed then changed voters by itself.

## Fix

Until its log names a partner, the copier also asks each voter that it turns to for its capacity, before it passes on that voter's first records. A rise that the voter's log lacks was in its snapshot, so its table shows it.

## Test

`test_an_unpaired_copy_learns_of_a_rise_that_no_voter_s_log_holds` fails without the fix. The simulator and the model do not have this copier.

## Cost

An unpaired copy makes one more connection for each change of voter. A paired one makes none.

## Tries and wrong guesses

Asking all the voters in turn, as at the start, would wait for the dead ones at every fail-over. It was dropped on paper.
