# K1172: a disk that took 8 s over every sync raised its alert only by chance

Status: fixed.

## Found by

A tester, which was a model, with a real Prometheus.

## How it showed

One standby's syncs took 8 s each. `TidecastDiskHangs` first fired after 17 minutes instead of one, because `sync_ms` moved between 2.5 and 8 s like a saw.

## Cause

The gauge forgot the last sync a second after its end, even while the next was under way, and then gave only that one's age.

## Fix

The last sync is forgotten only after a second in which no other began.

## Test

`LagTimer.SlowSyncsInARowNeverReadAsQuick`.

## Cost

None.

## Tries and wrong guesses

The rule could have taken the largest value of a minute. One slow sync would then page someone, and `status` would still show the saw.
