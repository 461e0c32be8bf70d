# K268: Writes larger than a shallow queue make an overload refuse reads

Status: fixed.

## Found by

The outside check of 0.6.0, on flow control.

## How it showed

Four replicas had links of 40 Mbit with a queue of 60 kB. Under an overload of 250 kB writes, up to 100% of reads were refused in each 4 s. Before the fix of [K241](K241-repairs-collapse-a-link.md) it was 89 to 100% throughout.
At 30% load those writes also set a pace, which held writers to 30% of the link for the first 4 s of the overload. That part came with K241's fix.

## Cause

The pace admits whole writes, and a write's full frames then leave at once. So the queue drops the same share of them at any pace, and a replica either takes that for a bad cable or reports too low a capacity.

## Fix

While many links are full, the primary [spaces its frames](../spacing-on-full-links.md) at their capacity. A first build, below, spaced them at the pace. At the lowest pace, 1 MiB would then have held up every small write for 4 s.

## Test

`NarrowLinks.AnOverloadOfWritesLargerThanTheQueueSlowsWritersAndNotReaders` and `NorDoesALaterOverloadOfWritesLargerThanTheQueue` fail without the fix.

## Cost

While links are full, a write waits for the time that earlier ones take on them.

## Tries and wrong guesses

These are three seeds of that scenario.

| Try | Reads refused | Share of the link that writers got |
|---|---|---|
| Nothing | 13 to 23% | 22 to 68% |
| Loss while frames queue is never put down to a cable | 12 to 14% | 22 to 28% |
| While there is a pace, new frames leave at 1.1 times it | None | 56 to 78% |
