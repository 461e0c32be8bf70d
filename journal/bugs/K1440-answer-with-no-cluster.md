# K1440: a client took an answer from a node that had not named its cluster

Status: fixed.

## Found by

A reviewer, which is a model, by reading `Roster::bind`.

## How it showed

A feed that connected to a node while that was still joining got its writes, but the client stayed bound to no cluster. So `sequence()` had no book, and a later read could bind the client to another cluster.

## Cause

`bind` began with "the node's id is the client's", which also held while both were empty. The pipeline relied on that, because the primary of a new cluster has no id until its epoch is open, and it asked again after its claim.

## Fix

`bind` refuses an empty id first. A feed then connects again, and hears the id. The search for a primary passes over one that has no id yet, so the pipeline's second `INFO` is gone.

## Test

`Feeds.ANodeThatWasStillJoiningIsAskedAgainWhichClusterItIsOf`.

## Cost

A feed makes one more connection in that rare case.
