# K328: a connection's own forgets turn it away

Status: open.

## Found by

A second reading of the fix of [K9](K9-once-after-forget.md), before its release.

## How it showed

On a healthy cluster, one connection sent `WRITE ONCE job-N 1 ...` and `WRITE FORGET job-N`, with a new name each time. After 65,537 jobs it got `NOTPRIMARY` and was closed. No other connection had written.

## Cause

Once a forget left the voter's memory, any name counted as forgotten up to there, and by another connection.

## Fix

`Forgets` remembers which connection made the newest run of the forgets that it has dropped. That run does not count against that connection.

## Test

`Forgets.AConnectionsOwnNeverTurnItAwayHoweverManyTheyAre` failed before.

`Forgets.ThoseOfAPoolTurnNoneOfItsConnectionsAway` shows what is still open, and is expected to fail.

## Cost

Eight more bytes for each forget, or 0.5 MB at most.

## Tries and wrong guesses

Where several connections each forget names, as a pool's do, each is still refused once in 65,536 forgets. No bounded memory can avoid that, since the next name may be any that another connection forgot.
The changelog had named only a name's reuse, and now names this too.
