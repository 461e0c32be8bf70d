# K99: `serve --check` passed settings with which the node could not start

Status: fixed.

## Found by

The outside check of 0.5.1, on operations.

## How it showed

It passed an interface with no IPv4 address or an MTU under 1,400, a `table` that is another file, a `cluster` that is not the folder's, another
host's `listen` address, and too little or too much `memory`. The guide's restart then took a sound node down.

## Cause

Those tests were part of the start alone.

## Fix

Each is now a function that the start and the check both call. A stopped voter's `memory` is held against the capacity in its log. A running node's
log cannot be read, so the check refuses less `memory` than that node has, and says when that may be ignored.

## Test

`test_the_check_refuses_what_a_start_would` and `test_the_check_doubts_less_memory_than_the_running_node_has`.

## Cost

The check reads a stopped voter's log. Lowering `memory` to the capacity fails the check, and so a reload, until the node has restarted.

## Tries and wrong guesses

None.
