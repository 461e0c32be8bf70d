# K235: Loss at some replicas made healthy ones refuse every read

Status: fixed.

## Found by

The outside check of 0.6.0, on flow control. No release had it.

## How it showed

Two replicas lost nothing, and writes used half of their links. While ten others lost a tenth of their frames, the two refused every read.

## Cause

The [copies](K234-shallow-queue-never-recovers.md) that the ten drew were broadcast, and two full links are too few to set a pace.

## Fix

The copies are gone. On the first case the two refuse no read, also at twice the loss.

## Test

`NarrowLinks.LossAtOthersDoesNotFillAHealthyLink` refused 92% before the fix.

## Cost

That of [K23](K23-primary-stays-buried.md) and [K30](K30-heavy-loss.md).

## Tries and wrong guesses

Copies were first limited to what the slowest follower reported that it could take, with nobody passed over. That passed the test.
But in 18 simulated mixes of queue, load and write size, the healthy replicas still refused up to 8%, and none without copies. A link shows its capacity only by filling, and one that drops a third of its frames looks like a bad cable.
