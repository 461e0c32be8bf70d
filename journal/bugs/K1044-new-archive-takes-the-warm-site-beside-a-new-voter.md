# K1044: a new archive takes the warm site if the named live node is an empty voter

Status: fixed.

## Found by

A model that tested the real programs.

## How it showed

With `--server LIVE,WARM`, where the first was a replaced voter that had heard no primary, the archiver bound itself to the warm site in silence.

## Cause

`is_site_settled` took every voter in its roster for one of the warm site. An empty voter names itself as a voter, of no cluster.

## Fix

It passes over only the voters of the chosen cluster.

## Test

`test_a_new_archive_waits_for_a_live_node_that_has_just_started[voter]`.

## Cost

None.

## Tries and wrong guesses

None.
