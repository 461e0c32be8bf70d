# K2144: The throttle on catching up ended feeds as `gone`

Status: fixed.

## Found by

A reviewer of 0.9.0, which is a model that wrote none of the code.

## How it showed

With `catchup.bytes_per_second` at 4 MiB and 12 MB/s of other keys' writes, a quiet feed that was 3 s behind ended as `gone` after 21 s.

## Cause

The setting is the most that a node sends in its transfers, but the feed's loader also applied it to what it read from the disk. Below the log's rate, no consumer could gain.

## Fix

The loader has no throttle, as that of archivers never had.

## Test

`test_a_crowd_comes_through_a_voters_disk_whatever_its_transfers_may_take`.

## Cost

That setting no longer limits a voter's reads for consumers. One thread makes them, and a crowd now shares them.
