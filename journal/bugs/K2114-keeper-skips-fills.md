# K2114: The position keeper skipped a fill for each start that failed

Status: fixed.

## Found by

A model that played a new user of 0.9.0, from the manual alone.

## How it showed

Three starts failed during an import. The fourth resumed after line 3, and reported success.

## Cause

A missing count began at the name's last request number, for the sake of a keeper from before 0.8.0. The write that made the count used up a number each time that it failed, and so did any earlier user of the name.

## Fix

A missing count begins at 0.

## Test

`test_the_position_keeper_skips_nothing_after_starts_that_failed` fails without the fix. The test of a forgotten name had required the old guess, and now requires that another program's request is not taken for a line.

## Cost

A name that only a keeper from before 0.8.0 has used needs its `booked:NAME` set by hand.

## Other ways

Refusing a name that has requests and no count would refuse for good after one failed start.
