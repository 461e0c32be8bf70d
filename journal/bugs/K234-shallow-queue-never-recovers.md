# K234: Behind a shallow queue, copies of frames turned a short burst into a lasting outage

Status: fixed.

## Found by

The outside check of 0.6.0, on flow control. No release had it.

## How it showed

Eight replicas had links of 80 Mbit with a queue of 60 kB. After one second of overload, 95 to 100% of reads were refused for the 40 s watched, though writes used 56% of the link.

## Cause

A fix for [K23](K23-primary-stays-buried.md) sent each frame twice more, unasked, while many replicas drew repairs. Three times the load overflowed the link, which made the loss that kept the copies on.

## Fix

The copies are gone, which reopens K23 and widens [K30](K30-heavy-loss.md). A replica also [finds such a link full](K241-repairs-collapse-a-link.md) now.
On the first case, under 1% are refused in each 4 s after the burst.

## Test

`NarrowLinks.AllServeAgainAfterABurstOverflowsAShallowQueue` refused every read before the fix. The simulator had no link with a rate and a queue of its own, which is why it had missed this.

## Cost

That of K23 and K30.

## Tries and wrong guesses

Finding the link full ended this outage with the copies left in. It did not end [K235](K235-copies-flood-healthy-replicas.md).
