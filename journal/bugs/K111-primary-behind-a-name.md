# K111: a client that was given a host name never reached the primary

Status: fixed.

## Found by

The second outside check of 0.5.1, on the clients.

## How it showed

With a name that had an address for each voter, or that had moved, every write threw `Unavailable` on a healthy cluster.

## Cause

An advertised address was replaced by the name that had once resolved to it, and each connection resolved that name anew.

## Fix

Each connection notes where its name led. An address that the name has left gets an entry of its own, whose certificate is checked
against that name.

## Test

`Cluster.ThePrimaryIsReachedThoughItsNameHasMoved` and `test_the_primary_is_reached_though_a_name_leads_elsewhere_too`.

## Cost

None.

## Tries and wrong guesses

None.
