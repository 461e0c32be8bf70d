# K1942: a kept table raised the format of another cluster

Status: fixed.

## Found by

Found by a tester, which is a model. It followed the manual's way back after `upgrade finish`, which is to restore the backup from before.

## How it showed

A plain replica of the later release joined the restored cluster and sent it frames of the later format. Voters of the earlier release ignored them, so it never served. Voters of the later release took that format from its frames, with no gate in their log.
In a cluster of both kinds, the two later voters were then cut off from the other three.

## Cause

The replica took its format from the gate of its kept table as it started, before it found that the table was another cluster's. A node's format never falls.

## Fix

A kept table's gate counts only once the replica has joined the cluster that it was kept from.

## Test

`test_a_kept_table_brings_no_later_format_into_a_restored_cluster`, with voters of each release.

## Cost

None.

## Tries and wrong guesses

None.
