# K305: an empty replica that heard only a drill served its data

Status: fixed.

## Found by

A review of what release 0.6.0's known issues left out.

## How it showed

A new replica started while its cluster was silent, and a restore drill with the same key ran on the segment. It joined the drill, served its data, and stayed bound to it.

## Cause

The founding election drew the id, so no settings could name it beforehand. The manual advised setting `cluster` afterwards, and the default was unsafe.

## Fix

`configure` draws the first half of the id, and writes it as `cluster_prefix`. A candidate with a folder from `init` takes it, and draws the other half. A restore or a recovery draws both. An empty node ignores every other cluster, and says so.

The prefix binds only nodes that have no cluster yet. A member with outdated settings runs on, and `status` gives the command that corrects them. `configure` draws no prefix for a folder that already has a key, since its cluster may exist: it warns, and asks for `--cluster`.

A drill that is founded from `init` alone, with the live cluster's own settings and key, has its prefix. Nothing in the settings can tell those two apart, so that takes `cluster`.

## Test

`test_deployed_identity.py`. With release 0.6.0, the replica of its first test serves the restored cluster.

## Cost

After a restore, an empty node needs `configure --cluster`. Two foundings from one site share an id with odds of 2^-31, where it was 2^-63.

## Tries and wrong guesses

The first design had `configure` write the whole id as `cluster`, and `init` store it. It was dropped before it was built, for two reasons:

- Settings are used again. A second founding, as after a trial, would have had the first one's id, so the replicas, libraries, archives and left-over folders of the first would have taken it for their own.
- After a restore, a later `configure` for new certificates would have put the old id back, and no voter would have started again.
