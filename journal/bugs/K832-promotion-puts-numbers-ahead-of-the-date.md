# K832: a restore after a promotion elected nobody

Status: fixed.

## Found by

A model that tested 0.7.0's two sites, by reading the code and staging the case.

## How it showed

A cluster was restored and paired, and its partner was promoted, which put the numbers 18.2 hours ahead of the date. A restore of a later backup then waited that long, with every clock right.
It advised `--ignore-dates`, under which two restores of one backup get the same numbers.

## Cause

A founding took numbers that were ahead of the date for proof of a wrong clock.

## Fix

Every point of a log has a `Calendar`, which bounds its history's numbers at each date. A promotion raises that bound, which then rises at 31/32 of the usual rate until the date has caught up, in 24 days for one promotion.
A founding checks and skips by that bound, so it opens at once, and passes both the promoted site and earlier restores of it. A point of 0.7.0 gets its calendar from its last number and time.

A backup from before the promotion cannot know of it. Its restore begins below the promoted site's numbers, and reaches them after up to 8 days at the peak rate.
That is [K323](K323-a-replaced-cluster-reaches-later-numbers.md), which is open: see [A number and its book](../a-number-and-its-book.md).

## Test

`RestoreChain.RestoresAfterAPromotionOpenAtOnceAndPassEachOther` and `test_a_restore_passes_a_site_that_was_promoted_just_after_another`. `ARestoreFromBeforeAPromotionPassesThePromotedSite` is expected to fail.

## Cost

Eight bytes in a point.

## Tries and wrong guesses

These were weighed on paper.

| Option | Why not |
|---|---|
| Let a promotion skip only as far as the date | The sites' numbers would stay apart only while one primary's date is right. |
| Start at the backup's number, plus its age | A restore of a later backup of an idle site would begin below that of an earlier one. |
| Keep the lead for good | Restores of backups from before and after the promotion would stay out of order for ever. |
| Let every restore of a paired backup assume a promotion | It passes the promoted site, but a later restore of the seed's backup then begins below it, where today it does not. |
