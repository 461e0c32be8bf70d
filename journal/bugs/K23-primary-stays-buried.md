# K23: After a stall, a primary near its limit stayed overloaded

## Found by

The project's own [journal](../starved-primary.md).

## How it showed

With a tenth of all frames lost, a primary that kept up until it was slowed for a while never did so again. At a slowdown of 50 in `StarvedPrimary`, 70% of reads were still refused 300 ms later.

## Cause

It was not only the NACKs. A count of each kind of frame showed as many NACKs as before the stall, 13 a millisecond, but 14 flow reports where there had been 4. The stall makes every replica take its loss for chronic, and each then said in every round that it was far behind.

## Fix

One of a crowd repeats that only in every third round, before it expires, as a steady load is repeated. It still says so at once while the primary does not know of a crowd.

**A primary with next to nothing to spare still does not recover.** At a slowdown of 55 it recovers in some runs, and at 60 in none. There the NACKs rise to 22 a millisecond.

## Test

`StarvedPrimary.AllServeAgainThoughItHasLittleTimeToSpare` fails without the fix. `…NextToNoTimeToSpare` is expected to fail.

## Cost

None.

## Tries and wrong guesses

These are the shares that refused at a slowdown of 55, over two seeds, before the cause was found.

| Try | Refused |
|---|---|
| Nothing | 95% |
| Every repair for a crowd is broadcast | 96% |
| A crowd's repairs are rounded to whole frames | 92% |
| NACKs spaced by four times the primary's delay, or by eight | 50 to 75% |
| Reports spaced by the primary's delay, as NACKs are | 85 to 92%: a round was longer than that already |
