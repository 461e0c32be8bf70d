# K2127: a last known state was exported as if it were a backup

Status: fixed.

## Found by

A model that staged the suspected losses of 0.9.0.

## How it showed

The export of a stale replica's saved state held a raise that was never acknowledged, and that the cluster had lost. Neither the command nor the file said where it came from.

## Cause

The export warned only if the state ended after the node's last agreed hash. A hash is agreed before its write is acknowledged.

## Fix

`export` refuses every last known state unless it is given `--last-known`. Its report and the file's first line then say so.

## Test

`test_a_last_known_state_is_exported_only_as_one` fails without the fix.

## Cost

Such an export needs the flag. Earlier releases import the file, and ignore the mark.

## Tries and wrong guesses

A plain refusal would have left a restore as the only way to look at a stale node's values during a recovery.
