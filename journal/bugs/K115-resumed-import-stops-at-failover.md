# K115: a resumed import did not outlast the node that it first chose

Status: fixed.

## Found by

The second outside check of 0.5.1, on the operator's tools.

## How it showed

The primary died while a rerun compared its rows. The import then failed after 30 s, although another voter led.

## Cause

It released the earlier run's name through a second client, which knew only that one address.

## Fix

An import learns the voters first, and gives every client all of them and all of `--server`.

## Test

`test_a_resumed_import_outlives_the_node_that_it_was_given`.

## Cost

None.

## Tries and wrong guesses

None.
