# K1071: a repeated `configure --cluster new` draws another prefix

Status: fixed.

## Found by

A model that tested the operator's tools, as a lead.

## How it showed

The same command, run again to add a host, wrote settings with which no new node could join the running cluster.

## Cause

`new` replaced `cluster.prefix` whether or not it existed.

## Fix

It is refused while that file exists.

## Test

`test_a_repeated_cluster_new_draws_no_other_prefix`.

## Cost

To found another cluster from the same folder, the operator first deletes the file.

## Tries and wrong guesses

We weighed keeping the prefix in silence. The nodes of a cluster that really is new could then follow the old one.
