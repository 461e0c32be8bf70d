# K934: one standby's refusal of a login stopped feeds and mirrors

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

One standby had an old `passwords` file. A mirror whose file was behind the log failed with `WRONGPASS`, and so did a feed during an outage of 2 s.

## Cause

A feed threw any refusal after a round in which no node served it.

## Fix

It throws only if no node of the live site has taken the request and may yet serve it, and no verdict of `gone` is under way.

## Test

`Verdicts.OneRefusedLoginEndsNoWaitForTheOtherNodes` and `Verdicts.AVoterThatRefusesTheLoginMayHaveIt`.

## Cost

None.

## Tries and wrong guesses

None.
