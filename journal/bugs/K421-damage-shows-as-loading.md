# K421: Damage that a node finds by itself shows as `loading`

Status: fixed.

## Found by

Giving the node [explicit states](../explicit-states.md).

## How it showed

The manual says that the reason `damaged` means that the node found its state wrong, and tells the operator to check the memory. A node whose scrub found damage gave the reason `loading` instead, even while it had no donor. Its log and its count of mismatches were right.

## Cause

`Peer` remembered the damage in the last condition that it had published itself. A condemnation wrote `damaged` straight into the table's header, and `Peer` overwrote that in the same turn.

## Fix

A node without a table gives the reason `damaged` while `Trust` is `condemned`, which lasts until a new table begins to load.

## Test

`Loading.ANodeThatFindsDamageItselfSaysSoUntilItHasADonor` fails without the fix.

## Cost

The scrub goes on until the load begins, as it did for a table whose hash differed.
