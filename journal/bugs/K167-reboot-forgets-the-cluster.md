# K167: A reboot made a replica forget its cluster

Status: fixed.

## Found by

A reading of the promises against the code of 0.6.0.

## How it showed

The promise says that a replica never changes cluster by itself, even at a restart. One with the default `cluster_file` lost that file with its table, and then followed the only cluster that it heard, which could be a drill.

## Cause

The fix of [K11](K11-replica-follows-a-drill.md) put the file beside the table, which is on a tmpfs. A failure to write it was only logged.

## Fix

The default is beside the settings file. Unless the `cluster` setting binds it, a replica refuses a place that is in memory or that it cannot write, at a start and in `serve --check`. It exits, before it serves, if the write fails.

## Test

`test_a_replica_keeps_its_cluster_through_a_reboot_by_default` and `test_a_replica_that_would_forget_its_cluster_exits_unless_its_setting_names_it`. All four cases fail without the fix.

## Cost

A packaged replica of 0.5 needs `cluster_file` or `cluster` before it starts, since it cannot write to `/etc/tidecast`. The upgrade's steps have that.

## Tries and wrong guesses

A fixed default in `/var/lib/tidecast` would have spared that step, but two replicas on one host would share it, and a node that is run by hand has no such folder.
