# K665: a closed site answers CHANGES

Status: fixed.

## Found by

Comparing the commands with the promise that such a site refuses every read.

## How it showed

`CHANGES` at a warm or yielded site gave writes. Those of a yielded site include the ones that the promotion lost.

## Cause

The feed asked whether its node served reads only once it had no write to give.

## Fix

It refuses with `STALE` whenever the site is closed. `CHANGES RAW`, which only admins and the partner may send, still answers, because a switch and `site lost` need it.

## Test

`test_sites.py` sends it to every node of each closed site, and got an answer without the fix. It also tries the other reads and the questions about names at a warm site, and those already refused.

## Cost

None while the node serves.

## Tries and wrong guesses

None.
