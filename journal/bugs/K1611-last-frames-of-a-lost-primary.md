# K1611: a replica that missed a lost primary's last frames refuses until the election

Status: open.

## Found by

[The benchmark of the voters' word](../voters-word.md#on-32-quiet-cores).

## How it showed

When the primary's frames were cut at the peak rate, a few of 16 replicas refused as `gap` for 12 to 13 ms. 0.8.0 refused on all of them, but for 5 ms.

## Cause

Not traced. The lab's cut seems to reach its ports at different moments, so those replicas lack frames that the standbys hold. Only a primary repairs, and the wait before an election is now 12 ms.

## Fix

None yet. To try: a standby sends what three testimonies show as confirmed.

## Test

None yet. `benchmarks/targets silence` shows it.

## Cost

None.

## Tries and wrong guesses

None.
