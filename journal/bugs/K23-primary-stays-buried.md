# K23: After a stall, a primary near its limit stayed overloaded

Status: fixed.

## Found by

The project's own [journal](../starved-primary.md).

## How it showed

With a tenth of all frames lost, a primary that kept up until it was slowed for a while never did so again. At a slowdown of 50 in `StarvedPrimary`, 70% of reads were still refused 300 ms later.

## Cause

It was not only the NACKs. A count of each kind of frame showed as many NACKs as before the stall, 13 a millisecond, but 14 flow reports where there had been 4. The stall makes every replica take its loss for chronic, and each then said in every round that it was far behind.

The rest was the NACKs. When 60 replicas each lose a tenth, every frame is asked for. A replica's wait spares its NACK only if another's repair comes within `repair_holdoff`, so a primary that was a millisecond late got one from each that had lost the frame, and stayed late.

## Fix

One of a crowd repeats that it is far behind only in every third round.

[Parity frames](../parity-frames.md) spare nine NACKs in ten. At a slowdown of 60, 72 to 92% of reads were refused 300 ms after the stall, and now none are, nor at 120. Two earlier fixes were undone, since each caused a worse bug.

The pace's debt is now owed in bytes. As a time, 1 MiB at the lowest pace held up all writers for 4 s, though the pace rose meanwhile.

## Test

`StarvedPrimary.AllServeAgainThoughItHasLittleTimeToSpare` holds the recovery at 50, and `Flow.ALargeWriteAtTheLowestPaceHoldsUpNoneOnceThePaceHasRisen` fails without its fix. `AllServeAgainThoughItHasNextToNoTimeToSpare` fails without parity.
The scenarios' stall of three times the usual slowdown no longer refused any read, so it is now thirty times.

## Cost

None is known.

## Tries and wrong guesses

These are the shares that refused at a slowdown of 55, over two seeds, before the cause was found.

| Try | Refused |
|---|---|
| Nothing | 95% |
| Every repair for a crowd is broadcast | 96% |
| A crowd's repairs are rounded to whole frames | 92% |
| NACKs spaced by four times the primary's delay, or by eight | 50 to 75% |
| Reports spaced by the primary's delay, as NACKs are | 85 to 92%: a round was longer than that already |

| Fix that was undone | What it gained | Why it went |
|---|---|---|
| While many nodes draw repairs, each frame is sent twice more, unasked | NACKs fell from 12 a millisecond to 1, and nothing was refused. | Three times the load fills links: [K234](K234-shallow-queue-never-recovers.md) and [K235](K235-copies-flood-healthy-replicas.md). |
| While confirmations are late and repairs outnumber new frames, new writes are limited | Nothing was refused, with writers at a third to four fifths of their load. | It had to react to a sixteenth of `staleness`, or 6 to 26% were refused. Other delays are as large: [K262](K262-relief-never-lets-go.md). |

The second might hold if it measured how long NACKs themselves wait at the primary, and gave up when a lower load does not shorten that.
