# K550: writes stayed slow long after loss and delay had ended

Status: fixed.

## Found by

The simulator, on seed 55002529.

## How it showed

Heavy loss came together with a delay of 0.9 ms. The pace was still 440 kB/s 0.8 s after both had ended, and one client had no answer.

## Cause

Followers took the two for a full, shallow queue, and rated their links at the floor. Such a figure should rise ever faster while writers wait. But each round in which they did not wait, or the link was idle, set the rise back to zero.
At so low a pace most rounds bring no frame, so the figure rose by under 0.1% in a round.

## Fix

Such a round only pauses the rise. Finding the link full still resets it.

## Test

`ShallowFigure.RisesFastThoughWritersWaitOnlyInEveryOtherRound` fails without the fix, and that seed passes with it.

## Cost

Under bursts, a link that really is shallow may be overrun again sooner. That was not measured.

## Tries and wrong guesses

The last state showed bytes that no follower had, so I first blamed parity. They were only waiting for their turn on the links.
