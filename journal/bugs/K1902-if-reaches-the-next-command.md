# K1902: an `IF` could skip a later command of its `MULTI`

Status: fixed.

## Found by

A tester, which is a model, by reading when the count of an `IF` is not checked.

## How it showed

It was in no release. A command had an `IF` whose count reached past its end, and a key whose layout was declared only between that command and `EXEC`. The transaction was applied, and the `IF` skipped the next command's change.

## Cause

A command that the layouts refuse is still queued, since only those at `EXEC` count. But a refused clause was not encoded, so the counts of that command were not checked. At `EXEC`, they are checked against the whole transaction.

## Fix

A refused clause leaves a stand-in, and the counts are always checked.

## Test

`test_an_if_reaches_into_no_later_command_even_if_its_layout_comes_late`, which failed before.

## Cost

One comparison for each clause with typed fields.

## Tries and wrong guesses

Refusing such a command as it is queued would deny a resent `ONCE` transaction its first outcome.
