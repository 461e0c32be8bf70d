# K1162: `configure` erased a node's own settings

Status: fixed.

## Found by

A tester, which was a model, that followed the operator's guides on release 0.7.0.

## How it showed

The guide says to give patterns only to some nodes. Those that were added to `node-N/node.toml` were gone after the next run of `configure`, with no word.

## Cause

Each run wrote that file anew, and had no source of settings for one node.

## Fix

`node-N.toml` beside the node's folder is laid over the rest. Each `node.toml` ends with a checksum of its settings, and a run that would undo an edit is refused before it writes any node's settings.
A file of 0.7.0 has no checksum, so there a run is refused if it would drop a setting, or change one of `find`.

## Test

`test_a_nodes_own_patterns_are_never_erased`.

## Cost

Operators who edit `node.toml` in the folder of `configure` must move their edits once. In a file of 0.7.0, an edited value of a setting that `configure` also gives cannot be told from a new option, and is still replaced in the first run.

## Tries and wrong guesses

Keeping the edits by a merge of three versions was rejected: an edited `memory` or address would then outlast the option that should change it.
