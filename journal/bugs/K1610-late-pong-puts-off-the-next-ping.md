# K1610: a pong that waited out a stall put off the next ping

Status: fixed.

## Found by

A model that looked for the cause of [K996](K996-second-refusal-after-a-fail-over.md) in the simulator.

## How it showed

Among 64 replicas, one refused reads again 10 to 13 ms after a stall of the primary had ended, in five stalls of eight.

## Cause

A ping that waits in a stalled primary's ring is answered late. Its bound is loose by the length of the stall, so it proves nothing. It still counted as an answer, so the next ping waited a whole period, and the bound from before the stall expired first.

## Fix

An answer that took longer than half of `staleness` no longer puts off the next ping.

## Test

`StalledPrimary.CausesNoSecondRefusal`

## Cost

While round trips are that slow, a node pings up to four times as often.

## Tries and wrong guesses

It does not explain K996, which came later after the fault, and among 16 replicas.
