# K865: a feed ended for good with a false `gone` or `other_book`

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

Feeds broke as `gone` while they queued at voters that had the log, or while only the promoted site's voters had it. During a power cut, one listed stranger ended feeds and archivers as `other_book`.

## Cause

A voter that timed out counted as unreachable, the other site's voters were unknown, and any stranger was believed while the own voters were silent.

## Fix

`Round` records what each node said, and a final verdict needs the word of those that could contradict it.

## Test

`verdicts_test.cpp`, and `test_a_drill_takes_a_listed_address`. `test_a_feed_ends_once_other_data_has_its_voters_addresses` holds the true verdict.

## Cost

After a restore onto new addresses, a running feed throws `Unavailable`, which names the stranger, where it used to throw `other_book`.

## Tries and wrong guesses

None.
