# K428: `changes --from-time` read the whole log

Status: fixed.

## Found by

A trial of 0.6.0 with a long log.

## How it showed

With 900 MiB of log, printing one write read 1.1 GiB, over half of it from the primary's disk.

## Cause

The command began at the oldest write. It also took a standby for a lagging one whenever it had mostly waited for that standby and was still behind, which is always so while reading old log.

## Fix

A node bisects its log for the time, and the command does the same in a folder or an archive. A node now counts as behind only if it refuses reads, or gives no write though it has a newer one.

## Test

`test_finding_a_time_is_a_seek_that_spares_the_primary` allows 50 MiB of reads in a log of 150 MB, and none on the primary.

## Cost

At first the search could miss writes if one primary's own clock was set back ([K467](K467-from-time-misses-writes.md)).

## Tries and wrong guesses

One bisection over the whole log would be wrong after any fail-over to a voter whose clock is behind, so each epoch is bisected in turn.
Bisecting from the client was considered. Each probe would have cost a search by number, of about 10 MiB of reads.
