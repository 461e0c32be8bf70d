# K862: a client that had read at the promoted site went on writing at the old one

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

A pair that is not strict was promoted behind a cut link. A client read at the new site. The old site acknowledged its next write, which was lost, and its next read lacked it.

## Cause

A read moved the client's binding, but the pipeline kept its open connection, and never checked it again.

## Fix

In C++ and Python, the pipeline passes `Roster::bind` before it sends and before it accepts answers. So do waits and feeds, on each reply.

## Test

`test_a_client_that_has_read_at_the_promoted_site_writes_there`, in both languages.

## Cost

One lock and one comparison for each batch that is sent or received.

## Tries and wrong guesses

The first version kept such a client's reads away from the promoted site altogether. See [the decision](../finding-nodes.md).
