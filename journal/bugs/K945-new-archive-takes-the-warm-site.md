# K945: a new archive took the warm site if the named live node had only just started

Status: fixed.

## Found by

A tester, which is a model, with a lab test of the changes since 0.7.0.

## How it showed

`archive NEW --server LIVE,WARM` bound itself to the warm site while the live replica had no table yet. The archive then fitted no backup of the live site.

## Cause

The fix of K867 objected only to servers that could not be asked. This one answered, but knew no book, and so ranked below the warm node.

## Fix

The archiver begins at a site that is not live only once each named server, other than that site's voters, knows its book. Until then it waits.

## Test

`test_a_new_archive_waits_for_a_live_node_that_has_just_started`.

## Cost

A new archive of a warm site also waits for a named replica of that site which has not joined yet.

## Tries and wrong guesses

None.
