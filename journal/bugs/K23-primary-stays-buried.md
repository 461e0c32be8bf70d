# K23: After a stall, a primary near its limit stayed overloaded

## Found by

The project's own [journal](../starved-primary.md).

## How it showed

With a tenth of all frames lost, a primary that kept up until it was slowed for a while never did so again. At a slowdown of 50 in `StarvedPrimary`, 70% of reads were still refused 300 ms later.

## Cause

It was not only the NACKs. A count of each kind of frame showed as many NACKs as before the stall, 13 a millisecond, but 14 flow reports where there had been 4. The stall makes every replica take its loss for chronic, and each then said in every round that it was far behind.

The rest was the NACKs. When 60 replicas each lose a tenth, every frame is asked for. A replica's wait spares its NACK only if another's repair comes within `repair_holdoff`, so a primary that was a millisecond late got one from each that had lost the frame, and stayed late.

## Fix

One of a crowd repeats that it is far behind only in every third round.

While new frames draw as many repairs, for many nodes, the primary sends each frame twice more without being asked, and leaves out a copy now and then (`repair::Copies`). Those frames were being sent anyway, and NACKs fall from 12 a millisecond to about 1. Copies take only what writes and repairs leave of the pace, so they do not fill a link that is known to be narrow.

The pace's debt is now owed in bytes. As a time, 1 MiB at the lowest pace held up all writers for 4 s, though the pace rose meanwhile.

## Test

`StarvedPrimary.AllServeAgainThoughItHasNextToNoTimeToSpare` and `Flow.ALargeWriteAtTheLowestPaceHoldsUpNoneOnceThePaceHasRisen` fail without the fixes. A primary at a third of its speed now refuses nothing, so those scenarios go on to a twentieth of it.

The simulator charges nothing for sending, which flatters copies. So they were also tried, with four seeds, in a build that charged as much for sending a frame as for reading one. These are the shares of reads refused 300 ms after the fault:

| Slowdown | After a stall, before | Now | After the switch held frames, before | Now |
|---|---|---|---|---|
| 35 | None | None | 15 to 25% | None |
| 45 | 50 to 82% | None | 56 to 73% | Under 1% |
| 55 | 80 to 95% | None | 82 to 95% | 8 to 27% |

In the one run of the last cell that was traced, the share was falling steadily as the writer's backlog drained.

## Cost

Under such loss the network carries each frame up to three times, which is about what the repairs took. Copies go on for up to 512 frames after the loss has ended.

## Tries and wrong guesses

These are the shares that refused at a slowdown of 55, over two seeds, before the cause was found.

| Try | Refused |
|---|---|
| Nothing | 95% |
| Every repair for a crowd is broadcast | 96% |
| A crowd's repairs are rounded to whole frames | 92% |
| NACKs spaced by four times the primary's delay, or by eight | 50 to 75% |
| Reports spaced by the primary's delay, as NACKs are | 85 to 92%: a round was longer than that already |

Copies first began after one window of eight frames. In 2 seeds of 32, a burst that was lost everywhere then drew more repairs than it had frames, so they now need two windows in a row.
Copies also hid the loss from the `gaps` counter, which now counts a repair that arrives before its gap is seen.
