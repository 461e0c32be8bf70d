# K877: one stale `passwords` file stopped every operator's command

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

A voter that had missed a rotation came first in `--server`. Every command failed with `WRONGPASS`, and named no node.

## Cause

The tools passed over only the nodes that they could not reach.

## Fix

`choose_server` passes over a node that refuses, and names it. So does `retire`. `--can-stop`, `changes` and `archive` go on with the other voters.

## Test

`test_a_listed_node_refuses_the_login`.

## Cost

A wrong password is now tried on each named server.

## Tries and wrong guesses

None.
