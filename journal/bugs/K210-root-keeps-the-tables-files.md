# K210: After one `serve` as root, the unit could not start

Status: fixed.

## Found by

A lead of the outside check of 0.6.0, on the operator's tools, which was staged later.

## How it showed

An operator who ran `tidecast serve` as root, to see its messages, left the table, its lock and a replica's `cluster_file` to root. The unit's user could not open them.

## Cause

K101 gave the files of a voter's folder to that folder's owner, and left out the files beside the table.

## Fix

The rule has moved to `src/base/owner.hpp`, and every file that a node makes goes through it: the table, its lock and note, `cluster_file` and the trace.

## Test

`test_the_unit_starts_after_root_has_run_its_node` fails without the fix, for a voter and for a replica.

## Cost

None.

## Tries and wrong guesses

None.
