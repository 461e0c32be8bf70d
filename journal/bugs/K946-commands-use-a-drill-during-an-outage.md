# K946: during an outage, one listed drill outvoted five live voters

Status: fixed.

## Found by

A tester, which is a model, while trying to break earlier fixes.

## How it showed

With a drill among the servers, and no primary in the live cluster, `import` wrote to the drill and `backup` saved the drill's data. Both exited 0.

## Cause

The fix of K955 counted only the servers that served, and none before the first of them.

## Fix

Every server that answers and holds a book counts. A site that waits to be seeded holds none. The command takes the best server of the majority's book.

## Test

`test_one_drill_does_not_outvote_voters_that_do_not_serve` in `test_choice_in_an_outage.py`.

## Cost

Nodes left running from before a restore now count too. If they are half or more of those that answer, they must be stopped or left out of `--server`.

## Tries and wrong guesses

None.
