# K632: an archiver stored the other site's records

Status: fixed.

## Found by

The [outside check of two sites](../outside-check-of-two-sites.md), by reading. No release had it.

## How it showed

An archiver whose `--server` named both sites labelled its archive with the live cluster's id, and filled it from a warm voter. When it moved to a live voter, it exited with "the voters' log does not go on", and the archive ended in an epoch of the other cluster.

## Cause

The feed asks any node of the cursor's book. Two sites share the book, but each logs a write under its own epoch.

## Fix

The tools that read raw records name their cluster, and the feed passes over the nodes of a copy.

## Test

`test_an_archiver_that_is_given_both_sites_stores_the_records_of_one` fails without the fix.

## Cost

An archiver waits, and says why, if its site has been seeded again. It needs a new folder then.
