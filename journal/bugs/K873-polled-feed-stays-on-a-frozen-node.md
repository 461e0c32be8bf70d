# K873: a polled feed never left a frozen node, and said nothing

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

A program called `next(0)` every 10 ms while its replica was frozen. It got neither a write nor an error.

## Cause

Only the time inside calls counted as silence.

## Fix

Silence is measured by the clock, after the socket has been read. The call that would throw `Unavailable` first waits 250 ms, since a program that seldom polls may have given no node the time to answer.

## Test

`Verdicts.APolledFeedSaysThatNoNodeAnswers`, and `test_a_listed_node_fails[pause]`, whose feeds poll.

## Cost

That wait, once for each timeout.

## Tries and wrong guesses

None.
