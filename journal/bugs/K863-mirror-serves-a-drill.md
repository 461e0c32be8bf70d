# K863: a live client's mirror served a drill's data

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

A listed replica's address passed to a restore drill. New mirrors of a client of the live cluster served the drill's values.

## Cause

Feeds never bound their client, and Python made a new, unbound C client for each feed.

## Fix

A feed binds at each reply. A Python client keeps one C client, and the two exchange their binding and voters through `share_nodes`. `backup`, `export` and `changes` also stay with the cluster that they began with.

## Test

`test_a_drill_takes_a_listed_address` and `test_a_clients_mirrors_and_its_other_calls_keep_to_one_cluster`.

## Cost

Python's feeds need the C library of the same release, which has the new call.

## Tries and wrong guesses

None.
