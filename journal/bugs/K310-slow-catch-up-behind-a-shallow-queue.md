# K310: Behind a shallow queue, a paused replica is slow to catch up in an overload

Status: open.

## Found by

Running the simulator's test of [K22](K22-behind-until-overload-ends.md) with other queues.

## How it showed

Writers filled links of 10 MB/s, and one replica was paused for 2 s. Behind a queue of 100 kB or more it served after 4 s. Behind 60, 30 and 20 kB it took 12, 16 and 20 s, and writers got 54 to 65% of the link meanwhile.

## Cause

TCP overflows such a queue all the time, so the replica loses many live frames: it drew 4,000 to 7,500 repairs, against 200 behind a deep queue.
It took that loss for chronic, so writers left it no room. It asked for one frame at a time, and never for its first gap, so the transfer had to bring again what it had kept.

## Fix

Such loss is not chronic, and the replica asks for every gap beyond the transfer.

**It is open in part.** The replica now [serves within 6 s](../spacing-on-full-links.md#catching-up-behind-it) after about two pauses in three. On one seed of nine it took over 10 s, which was not traced.

## Test

`PausedBehindANarrowLink.ItCatchesUpAsSoonBehindAShallowQueue` pauses the replica until it misses that limit, and is expected to fail.

## Cost

Writers get about half of the link meanwhile.

## Tries and wrong guesses

Bursts of repairs were suspected of starving the transfer. Asking for one frame at a time saved two thirds of the repairs or more, but little or no time.
