# K153: with no writes under way, `--can-stop` said yes beside two failed disks

Status: fixed.

## Found by

The second outside check of the fixes to storage and tools.

## How it showed

Two standbys' disks turned read-only on an idle cluster. `status` gave no warning, and `--can-stop` allowed a third voter to restart. The next
write ended the two standbys, and nothing was served from then on.

## Cause

The probe of an idle disk ([K114](K114-can-stop-beside-hung-disks.md)) measured its time and dropped its errors, so a disk that failed at once looked fast.

## Fix

An I/O error, a read-only file system or a corrupt one is now a trouble, which `status` names, and the field `disk_failed`. Such a voter does not
count as sound until a try succeeds. Lack of room or permission is not counted as a failed disk. The protocol does not see the probe.

## Test

`test_can_stop_knows_of_a_disk_that_fails_while_nobody_writes`.

## Cost

None.

## Tries and wrong guesses

The test first shut the file system down. That fails reads too, so the voter soon ended by itself. It now fails only writes.
