# K328: a connection's own forgets turn it away

Status: fixed.

## Found by

A second reading of the fix of [K9](K9-once-after-forget.md), before its release.

## How it showed

On a healthy cluster, one connection sent `WRITE ONCE job-N 1 ...` and `WRITE FORGET job-N`, with a new name each time. After 65,537 jobs it got `NOTPRIMARY` and was closed. No other connection had written.

## Cause

Once a forget left the voter's memory, any name counted as forgotten up to there, and by another connection.

## Fix

Since [K294](K294-late-connection-passes-for-new.md) every `ONCE` has a claim, so no connection is turned away for its age.

## Test

`test_the_forgets_of_a_pool_turn_none_of_its_connections_away`.

## Cost

That of K294.

## Tries and wrong guesses

The first fix remembered which connection had made the newest run of dropped forgets. That spared one connection, but each of a pool's was still refused once in 65,536 forgets. No bounded memory avoids that while names may be bare.
