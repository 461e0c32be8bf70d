# The operator lists the replicas for a recovery

A recovery's last step empties the replicas, so `recover` must know of every replica that may hold a write. It took them from the survivor's folder, which [missed a new one](bugs/K844-recover-overlooks-a-new-replica.md).

| Option | Slow disk | Missed frames | Stopped or cut off | Cost |
|---|---|---|---|---|
| A replica serves once every voter that is heard has synced its number | Safe | Safe | Loses writes | One hung disk or deaf standby keeps every new replica from serving |
| It serves once all five have | Safe | Safe | Safe | No replica can be added while a voter is down |
| The voters' settings list the replicas | Safe | Safe | Loses writes, as a stopped voter's settings are old too | Adding a replica changes every voter's settings |
| `recover` requires the list | Safe | Safe | Safe | One more option |

The first three were weighed by reading, and not built. A survivor cannot tell whether the cluster went on without it, so no rule that lets the cluster do so makes its roll whole. For the same reason the list cannot be asked for only when it is needed.

The last option costs a running cluster nothing. A needless loss now takes a false list, as it takes a false `--lost`, and the survivor's roll still catches most such lists.
