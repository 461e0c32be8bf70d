# K1843: Nothing compared `memory` with the host's memory, disk or swap

Status: fixed.

## Found by

A model that read release 0.8.0 against the manuals of what it uses, and staged the case.

## How it showed

`serve --check` called 252 GiB valid on a host of 126 GiB. Such a start would meet the OOM killer, and the unit would repeat it every 2 s. The check also passed a disk that a full table would fill.

## Cause

The only test was of the table's tmpfs, where a running table no longer lies, and whose size in a container often exceeds the container's limit. The guide advised `noswap`, which covers no memfd and needs Linux 6.4.

## Fix

The check and the start add up the table, one more piece for a stop, the shadow, the ring and the program. They refuse if that exceeds the host's memory, or the limit of any control group above the process, in either version.
The check refuses a voter whose file system is smaller than [the folder's bound](../../docs/guide/deploy.md#disk-space) for a full table. A start only logs that, since its table may be far from full, and a refusal would be an outage. Both warn if other files have taken the room, or if the table could be swapped out.

## Test

`testing/cluster/test_needs.py`. Its control groups are files that the test writes. The warning of swap has no test, since a test cannot give its host swap.

## Cost

None.

## Tries and wrong guesses

The memory that is free was not used. It changes, and a kept table counts against it, so a check that passed would say little of the next start.
