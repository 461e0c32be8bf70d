# K262: After one hiccup, writers stayed at the lowest pace while replicas lost frames

Status: fixed.

## Found by

The outside check of 0.6.0, on flow control. No release had it.

## How it showed

Eight replicas lost a fifth of their frames. After confirmations had been slow for half a second, writes fell from 600 a second to 32, and stayed there.

## Cause

A second fix for [K23](K23-primary-stays-buried.md) lowered a limit on writes while confirmations were late and repairs outnumbered new frames. It measured lateness against the quickest confirmation of the epoch, so a farther standby or a busy machine passed for a queue at the primary.

## Fix

The limit is gone, and K23 is open again. The first case keeps its 600 writes a second.

## Test

No test was added, since the code is gone. `FullSize.RandomLossIsNotCongestion` holds that loss alone slows no writer, but it did not show this.

## Cost

That of K23.

## Tries and wrong guesses

The limit was also made to need NACKs in most of the primary's turns. On a busy machine, writes under such loss still fell by half for seconds, and they did not without the limit.
