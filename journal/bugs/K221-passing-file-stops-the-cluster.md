# K221: a passing file stopped the cluster for good

Status: fixed.

## Found by

The outside check of 0.6.0, on storage.

## How it showed

Five disks of 514 MiB held a table of 199 MiB. Another program put 150 MiB on each for some seconds. The cluster stopped soon after the file had gone, and no restart helped. No data was lost.

## Cause

Once one checkpoint had not fitted, the log was given that checkpoint's room. Only a checkpoint can free such log, so the room never came back.

## Fix

The log does not take a checkpoint's room. It does so only if the file system is smaller than two checkpoints, where waiting cannot help. A start always gets one segment, so that an epoch can open.

## Test

`test_a_file_that_lies_on_a_small_disk_for_a_while_leaves_room_for_a_checkpoint`, which was seen to fail without the fix. The finder's script passes.

## Cost

A voter that lacks room for a checkpoint may stop confirming with up to `S` still free: on a disk that is smaller than documented, or if it starts on one that others have filled.
It used to go on until the disk was full, and then needed a larger one.

## Tries and wrong guesses

The first fix let the log take half of what others had taken since the voter's start. That was [K238](K238-passing-file-beside-a-lasting-one.md).
