# K2143: When a replica was lost, most of its feeds ended as `gone`

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code.

## How it showed

1,000 feeds of quiet prefixes followed two replicas beside 100 MB/s of log. One replica froze. Of its 528 feeds, 405 ended within 21 s, after the other nodes had read 61 GB of old log for them.

## Cause

A loader read and decoded each page for one consumer. It served the nearest first, so the others' gaps grew while they waited.

## Fix

Each client thread has a [convoy](../convoys-of-consumers.md), which reads old log once and sorts it for all who are behind.

## Test

`Convoy.ACrowdThatIsBehindGetsItsOwnChangesForAFewScansOfTheLog` bounds the bytes read, and `test_a_crowd_comes_through_a_voters_disk_whatever_its_transfers_may_take` takes a crowd through a real disk. The tester's script passed, but on four shared cores it reached only 16 MB/s of log.

## Cost

While a crowd is behind, its thread keeps a second sorter of 8 to 64 MiB, and sorts 512 KiB in a turn. Consumers of all keys, and of raw records, still read for themselves.
