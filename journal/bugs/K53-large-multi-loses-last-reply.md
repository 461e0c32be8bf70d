# K53: A large `MULTI` of reads lost its last reply

Status: fixed.

## Found by

The outside check of 0.5.1, on wire commands and access. The check on bad input found it too.

## How it showed

`MULTI`, a read that counts as large, `SELECT 0`, `EXEC`. The reply announced two elements and held one. A client that pipelined took the next reply for the missing element, so each later read got another key's value.

## Cause

A large read runs on a thread of its own, which sent its buffer after each value. The `+OK` of a `SELECT 0` after the last value was never sent.

## Fix

`encode` in `src/server/resp/read_commands.cpp` flushes at its end as well, so no caller can leave a part behind. `ONCENAMES`, the only other reply that is encoded in pieces, sends after each whole element.

## Test

`Commands.ALargeReadInMultiGivesTheRepliesAfterItsLastValue`. Without the fix it gets `+PONG` where `+OK` is due.

## Cost

None.

## Tries and wrong guesses

None.
