# K1861: a crowd lost ground to writers who took half of its link

Status: fixed.

## Found by

CI, where `test_replicas_that_share_a_slow_link_catch_up_by_turns` once waited for three minutes.

## How it showed

Twelve replicas shared a link of 4 MB/s, writers took 1.85, and all twelve were paused for 4 s. They usually served again after 6 s, and after 12 to 31 s on busy cores. In CI they were repaired for 46 s, and then fell out of the primary's buffer. Twelve transfers of the log then shared the link, and none finished.

## Cause

Replicas that are further behind than their rings reach drop the new frames, so each write crosses the link twice. Their repairs got only what writers left, which was no more than writers took. Writers gave way only in an overload, and the test passed because noise in the link's figure made one.

## Fix

A report says whether its sender drops frames. If many do, and writers leave under one and a half times their own rate, writers give way as in an overload, until the rings reach the new frames.

## Test

`CrowdWithSmallRings.IsRepairedBeforeThePrimaryForgetsWhatItLacks`, in the simulator, which failed before. The lab's test is unchanged. These are three seeds of it:

| Writers' share of the link | Before | After |
|---|---|---|
| 0.50 | Served after 0.9 to 1.1 s | The same |
| 0.55 | 5.4 s, and writers got 0.40 | 1.2 s, and 0.44 to 0.49 |
| 0.65 | 1.1 s, by a snapshot of a tiny table on a link of its own, and 0.63 | 1.1 to 1.2 s with no transfer, and 0.33 to 0.36 |

## Cost

Writers who take over two fifths of full links keep a tenth of them meanwhile. That needs many replicas to be further behind than a quarter of their `memory`, or than 256 MiB.

## Tries and wrong guesses

I first suspected the voters' word and the frames that a primary now keeps for a busy wire, since both were new. A sample of the pace and the repairs in each second showed neither.
