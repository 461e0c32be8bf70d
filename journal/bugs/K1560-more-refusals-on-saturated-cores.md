# K1560: 64 replicas that share saturated cores refuse more reads than before

Status: open.

## Found by

[The benchmark of the voters' word](../voters-word.md#on-32-quiet-cores), between its faults.

## How it showed

65 nodes shared 32 cores of an EPYC, with no fault. Commits `b41821c` and `0de6c41` ran in turn, for 4 s at each rate. Cells are the percentages of reads that were refused.

| `trading` writes a second | Before | After |
|---|---|---|
| 150,000 | 0.16, 0.03, 0.09 | 0.09, 0.40, 0.92 |
| 190,000 to 200,000, which is all that the lab carries | 0.30, 0.01, 0.02 | 2.3, 0.08, 0.14 |

## Cause

Not traced, and many changes lie between those commits. The likeliest is that a late switch looks like a silent primary, and the inquiries then make it later. The new cipher also takes 45 to 120 ns more for each small frame.

## Fix

None yet. To try: time the commits of the voters' word and of the cipher alone, and count `inquiries`.

## Test

None yet. `benchmarks/targets silence` shows it.

## Cost

None.

## Tries and wrong guesses

Before inquiries were rationed, such a lab refused 6.2 to 7.4% between its faults.

The commit just before the voters' word, `dbcb5fb`, ran against `d0b9ab7` on a host that withheld up to 2.3%. In nine runs each they refused 0.2 to 7.5% and 0.1 to 6.6%, so that noise hid any difference.
