# K1284: a checkpoint that was cut just before its rename replaced the good one unnoticed

Status: fixed.

## Found by

A tester, which is a model, by trying to break the fix of K1230.

## How it showed

Another program cut `checkpoint.tmp` while the last look at its size was held for 400 ms. All five voters put it in place, and went on acknowledging writes. After a kill none could start, and no log had the early writes.

## Cause

The writer checked the size. The rename then looked again, and noted that second size as the one to guard. So the look every 100 ms passed the cut file.

## Fix

Every rename in a folder names the size that its file must have, and compares it in the very look that it notes. An earlier cut stops the rename. A later one is like a cut of the file in place, so it is seen within 100 ms, and the voter makes its folder again.
That covers checkpoints, spare segments ([K1283](K1283-cut-spare-is-published.md)), the promise and an archive's label.

## Test

The tests of `CutDraft` cut a checkpoint, a spare and a promise before each look in turn. All three failed without the fix. No test cuts an archive's label.

## Cost

One more `statx` for each recycled segment, and for each opening of the promise.

## Tries and wrong guesses

K1230's entry said that no window was left. It had considered only the calls that set a size.
