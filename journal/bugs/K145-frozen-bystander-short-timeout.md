# K145: a frozen replica used up a short timeout

Status: fixed.

## Found by

The outside check of the fixes to the clients.

## How it showed

With one listed replica frozen and a `timeout` of 1 s, a write threw `Unavailable` after a fail-over that took 130 ms.

## Cause

Tries were hurried only while more than `silence` was left, so none was if `timeout` was at most `silence`.

## Fix

Tries are hurried for at least the first half of a search. Once a node has answered, one that none has named as primary gets at
most a quarter of the time left, or 50 ms.

## Test

`Cluster.ASilentBystanderDoesNotUseUpATimeoutShorterThanTheSilence` and
`test_a_silent_bystander_does_not_use_up_a_timeout_shorter_than_the_silence`.

## Cost

With a short `timeout` on a network where an answer takes over 50 ms, up to half of the search may go to tries that are too short.

## Tries and wrong guesses

None.
