# Telling two histories of one book apart

Voters that start from old copies of their folders give the lost writes' numbers to other writes. [K2131](bugs/K2131-old-copies-reuse-numbers.md) showed an archive and a mirror that joined the two histories in silence. Only the last option was built. The others fell by reasoning.

| Option | Why not |
|---|---|
| Skip numbers by the time since the last write, as a restore does | At 2^24 numbers a second, 388 days of idle or stopped time would pass 2^49, after which bare numbers are refused. Runs of discarded spans also rest on the skip's fixed size. |
| Skip a random count | A shorter skip than the first start's still reaches the lost numbers. |
| Compare the era's tag from `INFO`, and start again if it differs | Every cold start and every switch would reload every mirror, and an archiver cannot start again. |
| Ask whether the consumer's era is among the node's last 128 | A copy that was made while the voters ran shares the era. It passes once over 2^26 writes were lost, which is 22 s at the peak rate. A connection can also outlast an era, so the consumer's tag may be out of date. |
| Compare the epoch of the cursor's write | Both starts from one copy take the same epoch. |
| Fetch the last record again and compare it | That works only for raw consumers. A mirror of a few keys never sees that record. |
| **Compare the time of the record that holds the cursor's number** | Chosen. |

Every record and every snapshot already has that time, and it is the same on all nodes of a cluster, so no format changes. It is exact to the record, whatever the filter. Two histories would have to stamp the same number in the same microsecond.

The time travels in an option and a fourth item of the reply. Putting it in the cursor would have protected stored cursors too, but programs pass cursors to `READAFTER`, and the libraries of 0.9.0 refuse a longer one.

Each site stamps its copies itself, so a time counts only at the cluster that gave it. The sites check each other [by their numbers](bugs/K2132-rolled-back-site-opens.md).
