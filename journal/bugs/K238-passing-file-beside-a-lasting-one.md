# K238: a passing file stopped the cluster for good, once other files had grown

Status: fixed.

## Found by

The outside check of the fix of [K221](K221-passing-file-stops-the-cluster.md).

## How it showed

After the voters' start, another program stored 100 MiB on each of five small disks for good, which left `2S + 40 MiB`. Then a file of 45 MiB came and went. Writes stopped until the lasting file was removed. No data was lost.

## Cause

The log could take a checkpoint's room, up to half of what others had taken since the voter's start. That counted on the return of the lasting file.

## Fix

Nobody knows how much others will return, so the log counts on nothing, and the measure is gone. It takes a checkpoint's room only on a file system that can never hold two checkpoints.

## Test

`test_a_passing_file_leaves_room_for_a_checkpoint_though_a_larger_one_stays`, which was seen to fail without the fix. The finder's script passes.

## Cost

A voter whose checkpoint has no room stops confirming at once, with up to `S` free, until there is room. It has reported a trouble since less than `2S + 512 MiB` was free. Release 0.5.1 exited there.

## Tries and wrong guesses

The finder proposed to measure from the last checkpoint. That was not built, since it fails in the same way if both files come between two checkpoints.
