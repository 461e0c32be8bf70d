# K1700: a checkpoint and the log waited for each other on a modest disk

Status: fixed.

## Found by

[The fair measure](../fair-measure.md#with-the-primarys-folder-in-memory), in which a primary with 12 GB of keys had a disk of 45 GB.

## How it showed

Floods carried 0.46 to 1.43 million writes a second, and the log waited for a checkpoint for up to 86% of them, though the disk was memory and no thread was busy. In the benchmark below, writes stopped for 5 s. No data was at risk.

## Cause

Three faults added up.

- With little room, the log was held to a share of what the scan had written. But the scan still went only at 32 MB/s plus the log's rate. Together these allow the log `32 MB/s × share / (1 − share)`, so a share of three quarters gave 96 MB/s, on any disk.
- The room left out the segments that the last checkpoint had made reusable, which under a lasting load are a whole table's worth. And the log got only half of it. So the share fell below one on a disk of under five or six tables.
- A scan's speed was chosen as it began. If the log ran out of room later, it stood still while the scan went on at 32 MB/s.

## Fix

The scan rests only while the log has all its lead, and not at all once room is short. The share counts reusable segments. It is worked out 64 times in a scan, from three quarters of the room that is then left, so it follows a table that grows.

## Test

The three `Resting` tests of `disk_test`. They cover the pace, and no test covers the reckoning of the room.

`disk_benchmark FOLDER 5000000 400 0 4s 4s 4s` has a table of about 2.3 GB. It ran in turns on a disk of 9 GiB in memory, with three busy cores of a Xeon. A cell gives the three spans.

| Run | Before, MB/s | After | The longest wait, before and after |
|---|---|---|---|
| 1 | 192, 166, 202 | 444, 487, 410 | 0.22 s, 0.19 s |
| 2 | 561, 139, 4 | 492, 588, 567 | 5.1 s, 0.09 s |
| 3 | 544, 160, 4 | 696, 680, 647 | 4.8 s, 0.04 s |

The primary of 30 million keys then carried [2.61 million for 45 s](../fair-measure.md#a-minute-with-checkpoints) on the same 45 GB. The three changes were not timed apart.

## Cost

On such a disk a scan is now faster than the log, so more syncs queue behind it.

## Tries and wrong guesses

We had suspected the tmpfs, and the scan's waits for commits on a primary. Neither was needed to explain it.

My first form reckoned the quiet rate from the scan's start, at the present share. A share that fell would then have stopped the scan beside an idle log. `AScanKeepsItsQuietRateWhenTheRoomShrinks` covers that.
