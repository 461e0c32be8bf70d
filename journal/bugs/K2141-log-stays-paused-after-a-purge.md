# K2141: after a purge, a paused log did not resume while the load lasted

Status: fixed.

## Found by

A model that tested 0.9.0 at large sizes. 0.8.0 has it too.

## How it showed

Two thirds of the keys were removed, and two standbys' disks then stalled once. Both confirmed no write for the remaining 30 s of a load of 120 MB/s, on disks that took 700 MB/s.

## Cause

The checkpoint that ends a pause may carry as many records as the folder's documented size leaves. That size follows the present table, and the folder still held the larger one. So only 8 MiB were allowed, and nothing but this checkpoint could shrink the folder.

## Fix

It may always carry as much as the table. So a disk that is twice as fast as the writes ends a pause, as [K87](K87-slow-disk-fills-up.md) says.

## Test

`PauseUnderWrites.ItEndsOnSuchADiskThoughTheFolderIsOverItsSize` fails without the fix. In the tester's script both logs now resume after 1.8 s.

## Cost

Such a checkpoint can take twice the table's size, in a folder that was sized for a larger table.
