# K891: writes stayed at 250 kB/s for minutes after seconds of loss

Status: fixed.

## Found by

A model that tested the protocol of 0.7.0.

## How it showed

Three replicas lost a tenth of their frames for 3 s, and got the rest late. Minutes later, each lone write of 250 kB still took a second, and a kill switch waited behind it.

## Cause

As in [K550](K550-writes-stay-slow-after-loss.md), the replicas rated their links at the light load that they had carried. Such a figure rises only while writers wait, and only a write that waited to be admitted counted. A lone large write is admitted at once, and then waits while its frames are spaced out.

## Fix

A writer also counts as waiting while the unsent log would be late to leave, which is just when a next write would have had to wait. A figure that really is right is found again, as under any overload.

## Test

`NarrowLinks.LoneLargeWritesAreQuickAgainAfterASpellOfLossAndDelay`.

## Cost

The first large write after such a fault is still slow, since it is what shows the figure to be wrong. With a bound of 20 ms, successive writes took 872, 433, 183, 93 and 55 ms, and the tenth 18 ms. Large writes on a really shallow link now overrun it from time to time.

## Tries and wrong guesses

The first version counted only a wait of more than `staleness`. In a lab with a bound of 20 ms, the writes then settled at 25 ms, against 7 ms before the fault.

The first two versions of the test narrowed the links and widened them again. No wrong figure outlasted that, so the test now uses loss and delay.
