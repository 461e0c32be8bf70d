# K148: one node's NOPERM ended a read

Status: fixed.

## Found by

The outside check of the fixes to the clients.

## How it showed

A read threw `NOPERM` from the first node asked, though the next would have served it, as when one node has not reloaded its
passwords file.

## Cause

A forbidden key was taken for the whole cluster's answer.

## Fix

The read goes on to its other tries, and throws only if no node gives another answer.

## Test

`Cluster.AReadThatOneNodeForbidsIsTriedOnAnother` and `test_a_read_that_one_node_forbids_is_tried_on_another`.

## Cost

A read that every node forbids takes `read_tries` tries.

## Tries and wrong guesses

None.
