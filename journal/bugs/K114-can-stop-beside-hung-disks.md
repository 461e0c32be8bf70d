# K114: with no writes under way, `--can-stop` said yes beside two hung disks

Status: fixed.

## Found by

The second outside check of 0.5.1, on the operator's tools.

## How it showed

Two standbys' disks hung on an idle cluster. `--can-stop` allowed a third to restart, it could never join, and all reads and writes stopped.

## Cause

`sync_ms` was 0 for a disk that had nothing to sync, and nothing tried an idle disk.

## Fix

A thread of each voter syncs a block in a nameless file of its folder twice a second, unless the log has synced meanwhile. Its time counts in
`sync_ms`, so `status` warns and `--can-stop` leaves that voter out within about a second. The example alerts page for a sync of over 5 s. The
protocol does not see the probe.

## Test

`test_can_stop_knows_of_disks_that_hang_while_nobody_writes`.

## Cost

Two small syncs a second on an idle voter, and none under writes.

## Tries and wrong guesses

None.
