# K850: `restore` passed a last known state for an ordinary backup

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

`restore` printed the same words for a stale replica's table as for a backup.

## Cause

It mentioned the mark only if the file ended with unproven writes.

## Fix

It says that the file may lack acknowledged writes, and how to find what holds more before any voter starts.

## Test

`test_writes_that_only_a_replica_holds_are_kept`.

## Cost

None.

## Tries and wrong guesses

None.
